# What the fixes of 0.15.0 cost

This is [the yardstick](yardstick.md) with seed 1501, on a 32-core AMD EPYC, alternating 0.14.0 (ba7e2351) with f336c01a. That commit has the fixes of distress, masks, promise 2, the clock, views and most doubles, and no work on speed.
Later fixes, mostly of the tracker and of calls, are not in it. Every run is listed, and none lost or doubled a report.

| | 0.14.0 | f336c01a |
| --- | --- | --- |
| Storm: worst 10 s p99, ms | 417, 423, 228 | 413, 401, 417 |
| Storm: observations a CPU second | 40,304, 43,499, 41,095 | 39,266, 39,563, 37,798 |
| 400,000 a second: µs an observation | 7.98, 8.96, 7.81 | 8.35, 7.55, 8.09 |
| 400,000 a second: p99 to a screen, ms | 100, 107, 97 | 105, 95, 100 |
| National: refused, % | 5.6*, 1.2, 6.2 | 1.4, 2.4, 8.2* |
| National: worst 10 s p99 to a screen, ms | 5,023*, 2,271, 2,351 | 2,191, 2,367, 2,687* |
| National: µs an observation | 16.6*, 14.5, 16.3 | 15.3, 14.2, 17.1* |

A star marks a run in which the host withheld over 25 CPU seconds. The storm and the steady rate refused nothing.

The storm does about 4% less for its CPU by the medians, and all three runs lie below 0.14.0's. The rest is within the noise. The fixes were not timed one by one.
The likeliest causes are [the leader's commit](publishing-after-the-leader.md), which takes half as many messages again, and [verdicts that lapse](verdicts-that-lapse.md), which add about 8% to the tracker's counted work.

The yardstick's senders do not go back to a node that has returned, so it does not see [the port that stays shut](bugs/cold-port-takes-senders-back.md).

In the simulated storm, a report leaves 710 bytes to the old generation, against 678 at b674e5d1. That just met the budget of 710, which is now 745: a twentieth over the figure, as budgets are set.
A second reader traced the rise to 1c447c99, a fix of split hulls, which the yardstick above includes. It allocates 2.2% more, and two more young collections then fall into the run. The live heap is the same.
The figure moves as much when the young generation changes by 5 MB. Left to try: `TwinSearch.liesWellAbeam` makes an `Offset` for each neighbour, and could reuse one.

## With the new gateway, and the work on speed

This alternates 0.14.0 with e511a19e, on seeds 1601 to 1603, under the yardstick whose clients go back to a returned node. The storm and the steady rate ran side by side on separate cores, and `cluster/national` alone. No run lost or doubled a report.

| | 0.14.0 | e511a19e | aim |
| --- | --- | --- | --- |
| Storm: worst 10 s p99, ms | 439, 359, 3,471 | 395, 471, 429 | 150 |
| Storm: refused, % | 0, 0, 0.32 | 0, 0, 0 | 0 |
| Storm: observations a CPU second, with the starts | 39,228, 37,431, 38,413 | 32,313, 34,747, 37,233 | |
| 400,000 a second: µs an observation | 8.00, 7.03, 8.37 | 9.04, 9.09, 7.57 | |
| 400,000 a second: p99 to a screen, ms | 105, 93, 106 | 108, 105, 92 | |
| National: refused from the first second, % | 44.3*, 14.0*, 8.2 | 3.9, 7.8, 8.3 | 0.1 |
| National: worst 10 s p99 to a screen, ms | 28,159*, 3,039*, 2,767 | 3,183, 3,663, 3,711 | 750 |
| National: the same to the stream, if accepted | 28,159*, 2,895*, 2,559 | **3,023**, 2,927, **3,503** | 3,000 |
| National: µs an observation | 41.8*, 25.2*, 23.3 | 22.2, 23.2, 22.0 | |

The host withheld 674 and 109 CPU seconds from the starred runs, so only the last pair compares well. **These runs show no sure gain in speed.** The storm does about a tenth less for its CPU, some of which is the longer rehearsal.
The national service's worst seconds are [later than before](bugs/national-service-is-late-with-a-site-lost.md). What stands in the way of the aims is in [the storm's table](kill-and-return.md) and [the national service's](national-worst-seconds.md).
