# The tests' memory, and finding those that fail by chance

## Memory

On 32 cores a full run peaked at 99 to 108 GB, and two at once ran a machine of 125 GB out of memory. Little of it was in use.

| Where it went | Before | Change | After |
| --- | --- | --- | --- |
| Each node that a test starts | 2.9 GB, since it fetches its first heap | `-Xms384m -Xmn192m`, with the usual limit | 0.5 to 0.8 GB |
| Each JVM of tests | A first heap of a 64th of the machine | `-Xms128m`, slower growth, four threads to collect | Not measured alone |
| The tracker's tests | Four JVMs that each touch 3 GiB | Two | Half |
| Maven, linting | 3.3 GB | `-Xmx2g`. It keeps 0.3 GB alive | 1.8 GB |

The peak is now about 55 GB. The aim was 45. What remains is the console's five browsers with their clusters, the command line's tests (14 GB) and the simulations (10 GB or more).
Running fewer of those at once would lengthen the whole run, since they are its longest.

Lower limits on heaps were not tried. A node admits tracks and requests by its limit, so they would change what is tested, and `FullClusterTest` keeps 1.5 GB alive.
The small young generation costs that test 9% (238 s for 218, one run each, side by side). The alerts' tests took 89 s of CPU with either set of options.
It also means that these tests no longer run nodes with their usual first heap. `precompile` still does.

## Races

Running many copies on few cores finds races slowly, because the copies mostly wait for a core. It was quicker to run a few, and to hold random threads of each with `ptrace` for
40 to 450 ms. That found [one bug of the product's](bugs/packet-after-a-refusal-has-a-long-deadline.md), and these mistakes in tests:

- A `Sender` sends again after 250 ms with no sign of life, and the fake nodes gave none. Tests that count requests now stop its clock, and the feeds' fake node answers `/readyz`.
- A reader goes back to its first node if the next takes 300 ms, and the fake gave it the same stream again.
- A leader resigns when its disk stalls for 600 ms, and hands over when it stops. Two tests of the log counted on neither. `MoveTest` and `ReplicationTest` still count on
  keeping a leader for about a second, and did not fail.

A sensor that is quiet for 45 s has an alert, so a test that counts alerts must leave those out.

Seeded tests were suspected of depending on the order of hash tables. A sum of all the numbers that each test asserts on was compared between two JVMs with different hashes. Of 301 tests of
the controller, the picture and the simulations, only one differed, which counts allocated bytes.

Two tests still need some speed. With their six cores shared among dozens of busy processes, `FullClusterTest` ran out of its ten minutes, and a case of `FaultSuiteTest` saved 470 reports of the 1,000 that it needs.

Two full runs at once then left at least 33 GB free. One unit test of the console, which builds 900,000 points, overran the runner's default of 5 s in one of them. That limit only ends hangs, and is now 60 s.
