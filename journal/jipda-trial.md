# A second tracker, from one model

**The problem.** The tracker takes 5 to 7 µs an observation, with hundreds of constants and rules for each kind of trouble. Would one model be
as good, and much quicker?

**The trial** is commit `5b18131`, package `tracking.jipda`, 1,700 lines against 11,000. With `HARBOR_WATCH_JAVA_OPTS=-Dharborwatch.jipda=true`, `track` and
`quality --trackers 1` use it. It has no cell edges, failover, poles, trail revisions or unconfirmed state, so it never ran the old tracker's tests.

- JIPDA, with belief propagation over each scan. One probability of existence decides what is shown.
- Every scan is charged as a miss to all tracks in a 1.4 km tile, and a plot pays that back. A review needs no neighbours, and no record of scans.
- One constant-velocity filter whose noise adapts, and a still one of five numbers. Bias, scatter and clutter are learnt by tile.
- Three grids of points, sorted afresh each second. The aircraft's is searched only for plots that no ship explains.
- Each stray plot also starts an unpublished flight, so there is no special starter.

Its 25 main constants came from about 300 runs of an evolution strategy, at 6,000 objects.

## Numbers

`tessaly-storm`, 60,000 objects, 120 s, one tracker, seeds 8801 to 8804. Times are thread CPU time on a busy 32-core machine, with the two running side by side.

| figure | old | JIPDA |
| --- | --- | --- |
| µs an observation | 5.7 to 6.2 | 3.1 to 3.6 |
| Objects shown twice for over 10 s, a run | 0 | 2 to 7 |
| Objects on the screen, % | 99.81 to 99.92 | 97.5 to 99.0 |
| Live in the harbor mouth, % | 90.3 to 98.7 | 79.4 to 96.8 |
| RMS error, m | 5.9 to 6.1 | 7.5 to 8.6 |
| Id switches an hour | 0.3 to 0.9 | 0.8 to 1.0 |
| CAT062 recording: flights of 178 with one track | 165 | 79 |
| New York's AIS: tracks for 194 ships | 194 | 212 |

At 10,000 objects it looked far better: 1.9 µs against 6.0, with 99.6% shown and 0.7 long doubles a run. At 3,000, on clean sensors, it matched the old one but for
half a metre of error. So the old tracker stays, and the trial was removed.

## What it taught

- **Most of the old tracker's rules buy the tail.** One model gets the calm picture. Storms in a dense harbor, convoys and real recordings need the rest.
- **Its speed fell with size**, from under 2 µs to 3.4, with the same work for each plot. I take that for cache misses, and did not measure it. If so, no design here reaches 2 µs in one large tracker.
- **Belief propagation does not part twins.** Two tracks on one object share its plots, move together, and rise and fall together. Only an explicit penalty on the younger ended them.
- **Evidence must be capped.** Holding a plot's credit to 5 in place of 7 cut long doubles from 26 to 6.5 a run.
- **Bias by tile is not enough.** With biased radars the error was 9.6 m, against 5.6 with a model of range and bearing.
- **I repeated an old fault.** After a silence every track has one long interval, which dragged the estimate of the radar's period, and 6 points of plots went astray. I blamed late reports and then clocks first.

The filters were no lever for the old tracker: their update is under 4% of its profile. Searching the index is a fifth, and the reviews a quarter.
