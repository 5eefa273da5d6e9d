# Late reports

**The problem.** In 0.4.0 a report more than 2.5 s behind its track was listed as applied and then forgotten. That is
14% of a storm's reports, and over half at its peak. A ship that turned while its feed was silent got a trail that cut the
corner, and an object that only a late feed saw got none. Four classes each had a rule of their own on lateness, and one
of them let a backlog show an aircraft where it had been 30 s before.

**The measure.** `harbor-watch quality --trails` silences feeds for 20 s, flushes them within 30 s, and matches the final
trails of those 20 s with the truth. An object with no trail within its gate counts as lying at the gate, so a trail cannot
gain by leaving out what is hard. The same run with no silence is the yardstick.

## Two designs

Both keep up to 18 waypoints for each track, and add a late report's information to the nearest, or to a new one in a gap.
Commit `00afb76` has both.

- **Out-of-sequence updates** (`-Dlive=1 -Dsmooth=0`). Each late report updates the live filter in one step, and each
  waypoint is the weighted mean of its own reports.
- **Refiltering a window.** Once enough has gone in, a smoother runs over the waypoints. The live filter is started again
  from its result only if that is much surer.

Seed 7001, two trackers. Each figure is the RMS error with the silence over that without.

| scenario | 0.4.0 | out of sequence | refiltering |
| --- | --- | --- | --- |
| `tessaly-storm`, 6,000 objects, 70% of feeds silent | 2.29 | 1.37 | 1.00 |
| Open sea, all silent, oldest first | 3.08 | 1.60 | 0.80 |
| ... newest first | 3.26 | 1.60 | 0.79 |
| ... mixed | 2.45 | 1.54 | 0.75 |
| Sharp turns, all silent | 2.55 | 1.32 | 0.73 |

The live picture, in a storm of 8,000 objects on seeds 7001 and 7002:

| what corrects the present | RMS error | spurious | spells shown twice |
| --- | --- | --- | --- |
| Nothing (0.4.0) | 7.98 m | 0.31% | 33 |
| Every late report, in one step | 8.48 m | 0.49% | 72 |
| The smoother, if it halves the velocity's variance | 8.03 m | 0.32% | 40 |
| The smoother, if it cuts that to a tenth | 7.98 m | 0.31% | 34 |

Refiltering is kept, at a quarter. A ratio under 1 is no miracle: a revised stretch is smoothed, and an ordinary trail is
only filtered. Refiltering is under 1% of the tracker's time in a storm, and adding to trails about 1.4%.

**Late reports say almost nothing about the present.** I expected a gain in the live error, and found none in any
scenario. A settled filter has already been told all that its past can tell it. The correction matters only to a track
that is young or vague, such as one fix with no velocity followed by its backlog. The smoother's first form was too sure of
its last leg, which nothing later can bear out, and corrected 70% of the tracks that it touched.

**Not chosen: smoothing stored observations when a trail is read.** It would cost nothing at ingest. But observations
expire before trails, only the worker knows a radar's bias, and the tracker needs the corrected past anyway, to give the
rest of a backlog to the right tracks.

## One rule for lateness

`Report` decides once whether it is late: over 4 s beyond its sensor's usual delay. A track's silence then counts from when
the report should have come. A track whose newest report is late is *behind*, and does not become live. Late plots that fit
nothing start such a track, where they used to start one that ended at once. It joins the track of which it is a piece, or
gets a trail of its own. Late reports no longer add to a settled track's score: taking that away moved no figure.

## What failed

- **The first run on a cluster cut the corner as before**, with every unit test passing. A backlog that comes in order, in
  one request, moves the live filter thirteen times in one step, and only the last state has a row. The simulator spreads
  its flushes over seconds, so it never showed this. Such waypoints are now published too.
- In the same run a backlog raised its own sensor's usual delay until it no longer looked late, and its ship became live.
  The delay is now learnt by the time that passes here.
- After a silence of *all* feeds, tracks in a lane often resume on their neighbours, and the backlog then fills the wrong
  trails. A rule that kept plots from a named track after 15 s made that much worse (1.45 against 1.12), and now waits 32 s.

A ship at 8 m/s that reports every 2 s, with 26 s around a right-angle turn held back, on three nodes. RMS error of the trail
from `/v1/history` over those seconds, in one run of each:

| the ship | 0.4.0 | now | with no silence |
| --- | --- | --- | --- |
| With an MMSI, backlog before its next report | 54 m | 3.1 m | 3.8 m |
| ... after it | 55 m | 1.9 m | |
| Without, backlog before its next report | 53 m | 5.8 m | 5.2 m |
| ... after it | 57 m | 6.2 m | |
| Seen only by the backlog, with and without an MMSI | one point, and live | 2.7 and 10.9 m, never live | |

At full size, `quality --trails --seed 8101 --seeds 3` gives 0.93, and 0.96 at worst: 4.7 m against 5.0. The tracker of 0.4.0 gives 1.55 on
the first of those seeds. With every feed silent and the oldest reports first, the ratio is the least sure: 0.85 to 1.17 at sea.
