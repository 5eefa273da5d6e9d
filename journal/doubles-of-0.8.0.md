# Doubles in 0.8.0, beside 0.6.0

All runs are offline, on six trackers, for 120 s, on seeds that no change was tuned on. The counts are summed over a row's runs, and the shares are means.
The newer figures include this release's other changes to the tracker.

| scenario, objects, seeds | release | live twice for over 10 s | for over 5 s | over 10 s with unconfirmed | on the screen, % | live, % | id switches an hour |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `real-coast`, 60,000, 9101 | 0.6.0 | 2 | 16 | 524 | 99.91 | 99.26 | 0.67 |
| | 0.8.0 | 0 | 1 | 115 | 99.93 | 99.39 | 0.39 |
| `real-coast`, 20,000, 9001 to 9004 | 0.6.0 | 4 | 35 | 737 | 99.86 | 98.90 | 0.73 |
| | 0.8.0 | 2 | 8 | 247 | 99.88 | 98.99 | 0.48 |
| `tessaly-storm`, 20,000, 9001 to 9003 | 0.6.0 | 0 | 1 | 22 | 99.89 | 99.25 | 0.40 |
| | 0.8.0 | 0 | 0 | 16 | 99.89 | 99.26 | 0.37 |
| `outage`, 3,000, 9001 and 9002 | 0.6.0 | 0 | 0 | 148 | 97.85 | 95.87 | 25.3 |
| | 0.8.0 | 0 | 0 | 20 | 97.78 | 95.86 | 24.3 |

| 1,200 small worlds from seed 30001 | broken | with a craft live twice | second tracks, unconfirmed too, % | on the screen, % | live, % |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 81 | 22 | 1.93 | 99.83 | 97.37 |
| 0.8.0 | 70 | 13 | 1.26 | 99.82 | 97.53 |

**The promise is still broken now and then.** One of the two long doubles was traced. It was a 59 m ship at anchor, whose plots went to two nameless tracks 70 and 100 m off it,
from just after the moved radars come back on. That kind has had no fix.

The aim was none in 100 storms, 12 full runs of `real-coast`, 4,000 seeds of the cluster simulation and `faults overload`. Three shared cores allowed only the runs above, and 60 seeds
of the cluster simulation, which passed, after the first of these changes. `faults overload` was not run.

The causes and fixes are under [long hulls](bugs/f3-long-doubles-by-cause.md), [deep overload](bugs/ships-doubled-in-deep-overload.md), [late relays](bugs/b13-late-relay-shows-ship-again.md)
and [small worlds](bugs/f4-small-worlds-break.md).
