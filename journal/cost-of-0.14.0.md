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
