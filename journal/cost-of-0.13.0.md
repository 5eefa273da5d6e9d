# The whole brief, and what the fixes of 0.13.0 cost

**The problem.** `faults whole-brief` passed in 0.9.0, and fails in 0.12.0. These changes left it failing by less. [Later ones](passing-queues.md) went further.

## Where it refuses

A traced build counted refusals by place and half second. We had guessed at the takeover. In fact 70 to 85% came in seconds 4 to 11, while the new cluster found its coast.

| cause | what was done |
| --- | --- |
| A node held to two cores of its own took them for a third each. Its memory for requests was then 32 MB, which the flush overran while its workers had time. | `CoreShare`. With three times the memory, two runs of three refused nothing at the kill, against none of three. |
| Showing and reviewing 60,000 new tracks is a third of the workers' time, and came before the rows. | A worker that is behind on a new coast takes rows first. The first seconds refused 0, 65,000 and 169,000, against 179,000 to 199,000, with all reviews put off. |
| Every radar was searched for a turn at once: 2 s of CPU within 3 s. | Searches for radars that seem to fit are rationed. Its gain alone was within the noise. |
| The compilers take a quarter to a third of the CPU, and one node gets a third of the others' load. | Nothing. |

These gained nothing that the noise would show, in three runs each: compilers at nice 7, a longer rehearsal, larger steps, no moves of cells, smaller cells, and the [patch for newborns](cost-of-0.12.0.newborn.patch).
Nice 19, and never straining a cold worker, were worse. No bisection was made.

## The runs

All alternated, on a 32-core AMD EPYC virtual machine whose host had other tenants. None had it wholly to itself: the first series ran two clusters at once, and the second `zones.ZoneCost` on four other cores.

| build | timely reports unsaved, % | cores from second 20 |
| --- | --- | --- |
| Before these changes, the usual seed; three new ones | 3.28, 2.31, 1.40; 3.71, 2.51, 1.90 | 2.31 to 2.73 |
| With all reviews put off, the same | 1.17, 0.17, 0.46; 2.09, 0.71, 0.12 | 2.25 to 2.63 |
| 0.12.0 | 2.37, 3.01, 4.47 | 2.56, 2.62, 2.80 |
| **f3352cf1, which reviews shown tracks** | 3.43, 1.73, 1.41 | 3.03, 2.56, 2.52 |

With all reviews put off, one run showed an object twice for 13 s. That was not traced, but promise 4 outranks refusals, so shown tracks are reviewed again. That seems to have cost much of the gain.
In the first run of the last row, the cores waited 54 s for their host, against 1 to 15 s in that series' others.

## The costs

- A new coast's median time to a live track was 5.5, 5.8 and 3.4 s, against 4.2, 3.9 and 4.3 in 0.12.0. The aim is 5.
- The worst 10 s had a p99 of 1.6, 1.1 and 1.6 s, against 0.6, 1.1 and 1.1.
- The other fixes were timed only together, in the last two rows. Without zones they show no cost in CPU.
- [The zones' benchmark hung](bugs/zone-benchmark-does-not-finish.md). Mended, it took 4.7 µs an update on busy cores; 0.12.0's 2 µs were not timed beside it.

## The later fixes

Those of the tracker, rules, distress, history and admission were timed only together, with `faults whole-brief`, alternately and alone on the machine. The case has no zones.

| build | unsaved, % | worst 10 s p99, ms | cores from second 20 | longest double, s |
| --- | --- | --- | --- | --- |
| cbd80dd6 | 2.44, 0, 0.15 | 835, 667, 807 | 2.41, 2.29, 2.40 | 6, 6, 6 |
| 31657002 | 0, 0, 0 | 1,159, 815, 1,279 | 2.41, 2.36, 2.34 | 7, 7, 7 |

So they cost no CPU that shows, and reports that were refused now wait.

## Leads from the tests of the fixes

None is reproduced or traced.

- In a recorded run of power cuts on overloaded cores, ended ships returned, and four checks of playback failed.
- On a very busy machine, a node of 0.12.0 in a newly founded mixed cluster was not ready within 150 s, three times.
- A node that goes back to 0.12.0 may leave its alert about the archive standing. Incidents ignore gaps when they seek late positions.
