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

## Against 0.12.0

caf51119 and e28bb7c7 ran alternately under `cpu.py`, as [its figures](figures-of-0.13.0.md#latency-and-cpu) describe. The run with officers was alone, and the other two were side by side.
In 0.12.0's first runs the cores waited 189 s for their host, against at most 13 s in the others.

| load | figure | 0.12.0 | e28bb7c7 |
| --- | --- | --- | --- |
| 400,000 a second | µs an observation | 9.5, 8.3, 7.9 | 9.0, 9.0, 9.0 |
| | p99, ms | 125, 66, 65 | 76, 80, 86 |
| | p99 with the start, s | 1.2, 0.9, 1.1 | 2.4, 2.3, 2.3 |
| With 200 officers | µs an observation | 11.5, 10.5, 9.9 | 11.5, 10.5, 11.2 |
| | p99, ms | 76, 74, 70 | 73, 70, 73 |
| | p99 with the start, s | 1.0, 1.2, 0.9 | 2.2, 1.9, 2.2 |
| 150,000 in JSON | µs an observation | 17.7, 15.6, 15.2 | 17.1, 16.6, 16.8 |
| | p99, ms | 131, 62, 61 | 62, 68, 67 |

So the release takes about 7% more CPU by the medians, though the ranges overlap, and a new cluster's p99 has doubled. One run of e28bb7c7 had an object live twice for 11 s, which was not traced.
Most of the rise from 0.6.0's 5.9 µs came before 0.12.0, though that figure is from another day.

## The fixes since 7b2993e6

7b2993e6 and 214b8416 ran alternately, with the cluster on 16 cores and the other benchmarks on the rest.

| benchmark | 7b2993e6 | 214b8416 |
| --- | --- | --- |
| `cpu.py --rate 400000`, µs an observation | 9.0, 8.1, 8.6 | 9.7, 9.5, 8.9 |
| Its timely reports unsaved from a cold start, % | 6.6, 4.5, 3.1 | 3.0, 4.1, 2.0 |
| Its p99 with the start, s | 1.5, 1.0, 1.1 | 2.4, 2.2, 2.4 |
| `tracker.TrackerSpeed 1`, µs an observation when calm | 4.6, 4.6, 4.9 | 4.6, 4.9, 4.5 |
| The same in the storm's silence | 4.9, 4.5, 4.6 | 5.2, 4.7, 4.8 |
| `zones.ZoneCost 1`, first round, µs an update with zones | 3.5, 3.5, 3.5 | 4.3, 4.1, 3.9 |
| The same with collisions | cut off, 2.8, 3.2 | 3.0, 3.0, 2.9 |

- **A cluster takes about a tenth more CPU,** with more in each pair. The tracker explains little of that, and the rest was not traced.
- **Zones take a sixth more.** 0.12.0 took 2.1 µs in the one first round that was kept, and 1.2 to 1.7 in later rounds. Its collisions took 1.5 to 1.7.
- A new cluster refuses less, and what it accepts waits longer.
- 0.12.0's tracker took 4.3 to 5.1 µs when calm in six runs beside these, so the tracker's fixes show no cost there.

Each of the 23 commits in that range that change the tracker also ran six times beside its parent: `TrackerSpeed 1 10000`, with that commit's `server/tracking`, twelve at a time in a shuffled order.
The medians lie between 22.0 and 24.9 s, with 23.6 for 7b2993e6 and 23.4 for the last. One build's runs differ by up to a third, and about half of this first round is warm-up. So it rules out only a large cost.

**Not timed singly:** any commit outside the tracker, including those to admission, the rules, the streams and the log. **Not timed against a parent at all:** every commit after 214b8416.

The manual's other figures were not compared with 0.12.0. Those of Kafka, a full worker and floods are of fa6ceee2, as are the last two runs of a lost site. The first of those, and the last three of `whole-brief`, are of 8af43b14.
A lost site refuses 34 to 56%, where the manual had 21 to 36% before. The two worst runs had 39 and 20 s of waiting for the host, the benchmarks before them included.

## The fault suite

The default suite ran once on 6beb6cbf, three cases at a time on 10 or 11 cores each. The two overloads had 16 cores, beside runs of `quality` that ran out of time and gave no figures.
Of its 32 cases, 24 passed. `clock-ahead` was cut off for want of time, and `clock-behind` did not run. These six [failed](bugs/c5-fault-suite-not-clean.md), and none was traced.

| case | worst 10 s p99, ms | unsaved | why |
| --- | --- | --- | --- |
| `reboot-all` | 14,463 | 33.881% | Two long doubles, the first of 14 s |
| `empty-disk-peer-down` | 23,935 | 32.685% | An object was live twice for 12 s |
| `narrow-links` | 6,367 | 18.728% | Two lapses of service. In the first, only 63% was saved on the narrow links |
| `amid-moves` | 4,799 | 16.086% | Too many refused |
| `lossy-links` | 1,567 | 7.507% | Too many refused |
| `two-of-five` | 843 | 7.533% | Too many refused |

## Leads from the tests of the fixes

None is reproduced or traced.

- In a recorded run of power cuts on overloaded cores, ended ships returned, and four checks of playback failed.
- On a very busy machine, a node of 0.12.0 in a newly founded mixed cluster was not ready within 150 s, three times.
- A node that goes back to 0.12.0 may leave its alert about the archive standing. Incidents ignore gaps when they seek late positions.
