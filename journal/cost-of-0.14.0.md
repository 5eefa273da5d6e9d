# What the fixes of 0.14.0 cost

This is [the yardstick](yardstick.md) with seed 1, on a 32-core AMD EPYC, alternating 0.13.0 with c7796cca. That commit has most of the fixes of wrong answers and doubles, and no work on speed. Every run is listed, and none lost or doubled a report.

| | 0.13.0 | c7796cca |
| --- | --- | --- |
| Storm: worst 10 s p99, ms | 3,167, 1,191, 1,127 | 867, 2,335, 835 |
| Storm: observations a CPU second | 31,842, 35,310, 33,319 | 33,017, 34,052, 35,563 |
| 400,000 a second: µs an observation | 10.56, 10.72, 10.79 | 10.96, 10.85, 11.78 |
| National: refused, % | 24.4, 21.0, 15.8 | 20.3, 16.5, 31.2* |
| National: µs an observation | 26.1, 25.8, 23.2 | 25.4, 23.4, 30.3* |

The star marks a run in which the host withheld 45 CPU seconds.

The storm and the national service are within the noise. At 400,000 a second the middle run is 2% dearer, and all three lie above 0.13.0's. That is not traced, and the fixes were not timed one by one.
The likeliest causes are in the tracker: [heights](heights.md), and the [rules for a ship's next fix](next-fix.md).

A second series, of that part alone, had all the fixes (bf44f461): 11.22, 9.94 and 11.41 µs, against 12.11, 10.20 and 11.54 for 0.13.0. So the 2% is within the noise between series.

## After the first redesigns

This is the same method, with the one deadline, the snapshots, screens by area, the links' budget and a precompiled build. The measured build still left unwatched waters out of its snapshots, which was then undone.
The host was busy, and both builds were slower than above. A star marks a run in which it withheld over 100 CPU seconds. No run lost or doubled a report.

| | 0.13.0 | redesigned |
| --- | --- | --- |
| Storm: worst 10 s p99, ms | 863, 4,383, 5,791 | 3,695*, 1,687, 3,583 |
| Storm: that of accepted reports | 863, 4,191, 4,351 | 2,399*, 1,687, 2,479 |
| Storm: p99 of seconds 60 to 70, with the flush and the kill | 831, 2,271, 1,135 | 1,087*, 699, 363 |
| Storm: refused, % | 0, 12.9, 9.3 | 3.4*, 0.6, 3.0 |
| Storm: observations a CPU second | 35,055, 22,684, 24,912 | 29,683*, 28,153, 28,231 |
| 400,000 a second: µs an observation | 11.80*, 12.37, 12.47 | 11.11*, 10.75, 11.34 |
| 400,000 a second: p99 to a screen, ms | 337*, 110, 104 | 335*, 119, 116 |
| National: refused, % | void, 47.2*, 43.5* | 37.2*, 26.9*, 30.6* |
| National: µs an observation | void, 43.1*, 41.6* | 31.5*, 26.7*, 29.2* |
| National: worst 10 s p99 to a screen, ms | void, 3,199*, 3,631* | 4,063*, 3,919*, 4,287* |

The void run's load was late. 0.13.0's first storm was the best of all six, and met the host at its quietest. In the other two pairs the redesigns did 1.24 and 1.13 times the work for the CPU, where the aim is 2.
At 400,000 a second they took 0.87 and 0.91 of the CPU. The worst seconds of the redesigned storm were always its first ten. The national service refused less, but its screens waited longer at worst.

One run each on a 32-core Xeon, with a precompiled build: `faults whole-brief` passed with nothing unsaved and a worst 10 s p99 of 377 ms. `faults reboot-all --objects 3000` passed on twelve cores, with a stall of 4.7 s and 5% unsaved.

## After the second redesigns

This is the same method at 7848443e, on a quieter EPYC. It has the planned heirs, the fixed heap, cheaper takeovers, JSON and records, and a new coast that judges less.
A star marks a run in which the host withheld over 60 CPU seconds. No run lost or doubled a report.

| | 0.13.0 | 7848443e |
| --- | --- | --- |
| Storm: worst 10 s p99, ms | 3,887, 1,247, 4,063 | 695, 507, 535 |
| Storm: p99 of the first 10 s | 3,887, 1,247, 4,063 | 349, 184, 105 |
| Storm: p99 of seconds 60 to 70, with the flush and the kill | 299, 407, 493 | 663, 453, 473 |
| Storm: refused, % | 0.11, 0, 0.14 | 0, 0, 0 |
| Storm: observations a CPU second, with the start | 32,337, 35,552, 31,957 | 37,529, 39,318, 40,611 |
| 400,000 a second: µs an observation | 8.72, 10.30, 8.66 | 8.25, 8.06, 7.14 |
| 400,000 a second: p99 to a screen, ms | 83, 88, 81 | 103, 102, 93 |
| National: refused from second 35 on, % | 37.4*, 20.7*, 23.4 | 0, 1.15*, 0 |
| National: µs an observation | 33.7*, 24.9*, 23.8 | 13.8, 15.8*, 14.0 |
| National: worst 10 s p99 to a screen, ms | 4,319*, 2,463*, 2,367 | 1,967, 2,271*, 1,591 |
| National, the first 10 s: refused, % | 41, 29, 36 | 36, 39, 15 |
| National, the first 10 s: p99, ms | 2,831, 2,415, 1,903 | 7,615, 5,375, 3,599 |

The storm does 1.1 to 1.3 times the work for the CPU, and the national service 1.6 to 1.7 times in the two pairs that compare. It has no zones here, and its site does not return.
**Three things are no better, or worse:** the storm's kill, a calm screen's wait, and the national service's first 10 s, whose p99 is over 3 s. The last was [mostly a fault of the load](late-in-a-cold-overload.md).

## The release

[Performance](../docs/performance.md#the-main-job) has the last series, of 0e42dbee against three older releases, with the whole national service. The host withheld much CPU in its last ten minutes, which spoilt most runs with the third seed.
It ran out of time for four of the two oldest releases' six steady runs. Two storms at a time shared four cores for their loads.

A quieter series had 2ce4349d, with the same seeds and no other release. Its storms ran alone:

| | 2ce4349d |
| --- | --- |
| Storm: worst 10 s p99, ms | 411, 349, 527 |
| Storm: refused, % | 0, 0, 0.01 |
| Storm: observations a CPU second | 41,936, 40,052, 41,857 |
| 400,000 a second: µs an observation | 9.09, 8.63, 7.86 |
| 400,000 a second: p99 to the stream; to a screen, ms | 70, 65, 65; 113, 106, 105 |

**With its zones and its return, the national service is far from its aim.** It refuses 11 to 16% at 23 to 26 µs, where the series above, with neither, refused about none at 14. The seeds and the host differ too, so the zones' share of that is not known.
The first 10 s of the earlier series measured the load's own late start, which has since been fixed.
