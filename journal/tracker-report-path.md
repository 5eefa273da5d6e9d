# What a report costs the tracker

**The problem.** The tracker was the product's largest cost, at 6.4 µs an observation against an aim of 2. [The last attempt](tracker-work.md#speed) found a flat
profile and stopped. This entry is about the path of one report, from reading it to writing its row. Reviews, ghosts and the census were reworked at the same time, and are not described here.

## Measuring

`tracker.TrackerSpeed` now replays a recorded storm, disturbs the caches between steps, and prints a digest of all that was published (`1149867`).

**Half of the 6.4 µs was the machine.** The unchanged tracker took 3.2 µs at 60,000 objects in six trackers, with a node's JVM options on a fairly quiet host. It took 4.1
without huge pages and those options, and 5.5 when the other 29 cores were busy. So two builds ran in one JVM, under a class loader each, in turns of five steps, and
only their ratio counts. Two copies of one build differ by about 1%, so a smaller change was judged by its share of a profile.

## The roofline

The core is a Zen 5 at 4 GHz. A read from memory takes 150 ns alone, and 4 to 6 ns a cache line when many overlap. Before any change, an observation meant:

| what | count |
| --- | --- |
| Buckets, and 28-byte entries, read by the searches for plots | 4.4, and 36 |
| Tracks compared | 2.3, of which 1.7 fit |
| Cache lines, by my estimate | 45, out of 1.5 KB for each track |
| Filter updates | 0.81, of about 2,200 instructions: three models, and six mixtures of them |
| Rows; memos; waypoints | 0.96; 0.23; 0.11 |
| Listings made anew, each in three tiles | 0.16 |
| Births, and the strays that each was compared with | 0.019, and 263 |

With every miss overlapped, 35 lines cost 0.2 µs. I estimate 5,000 instructions for the rules as they stand, which is 0.4 µs at three a cycle. So the floor of this
path is about **0.6 µs**. It took 2.1, and would now take about 1.6 on the quiet host, by its share of the profile. A Kalman update alone is no yardstick: the filters were 5% of the time.

## What each change gained

Each figure is the whole tracker's time against the build before, over a storm of 10,000 to 20,000 objects in two trackers, in one to three rounds.

| change | time | commit |
| --- | --- | --- |
| An index of one-word boxes, with each track's course kept current in place | 1.00 | `4c11d18` |
| ... with tiles of 730 m in place of 365, which such small entries allow | 0.96 | `4c11d18` |
| A search without the slack that stale listings needed | 0.93 to 0.97 | `6e2f6a7` |
| Plots applied in fetched batches, a gate's fields in a superclass, no stored references, flat strays, and the next two | 0.90 | `6e2f6a7` |
| ... rows written while their tracks are in the cache, by itself | 0.99 | |
| ... flat formulas for short distances, by themselves | 0.985 | |
| A still model of five numbers, sorting by runs, notes on the columns, and the next | 0.97 | `cbe9816` |
| ... no search when a row's cheapest column is free, by itself | 2.0% of the profile to 0.8 | |
| Repeats dropped only among what a search keeps, and two fewer stored references | 0.99 | `4552de4` |
| A tight scan for expired listings; fetching every line that an update writes | 0.99 each, within the noise | `bee5433`, `c32ccb8` |
| Old strays passed over unread, with 15% of packets kept | 8.7% of the profile to 5.9 | `8c7dfa7` |

Reading ahead is worth more than any of these: without it for gates and updates, the tracker takes 1.24 times as long.

**Fixes** were timed apart, one run each. Each fix used to look up a patch of its sensor, which it teaches nothing, and all those patches went into every snapshot (`38319cc`).

| µs a fix | 3,000 ships, every 120 s | 20,000 ships, every 10 s |
| --- | --- | --- |
| Before | 43 | 7.7 |
| No patches for fixes | 25 | 5.5 |
| ... and trails fetched, and listings that last until the next report | 25 | 4.7 |

The price is that a sensor which sends only fixes has no known cover, so its model, of some tens of bytes, goes with every cell that moves.

## The index

An entry is one word: a number, and a byte for each side of the part of its tile that the track's box covers. One subtraction compares all four. Two more fields
make two boxes meet in only one of the tiles that they share. The survivors are tested against the track's newest course, whose reach grows with the time since its
last report. That is where the gain came from, since a gate is no longer run on tracks that were near some seconds ago. The index also keeps its own deadlines, so reviews need not visit a track to keep it listed.

I expected the small entries to halve the search, and by themselves they gained nothing. A plot now meets 7.8 boxes to find 2.1 tracks, and each box costs a cache line.
A scan takes 2 ns an entry even from the first cache, probably because a bucket is short and its end is mispredicted.

## Tried and not kept

| idea | result |
| --- | --- |
| **Update only the mixture** for a settled ship's well-fitting plots, and give the three models their summed information once in 1.5 s (`91a4310`) | 0.98 in a storm, and 0.94 at 6.7 reports an object a second. The RMS error rose by 0.06 m, or 1%, on three seeds. The picture must not get worse, so it went. |
| Eight entries compared at once, with their sides transposed | 15% off a scan in a small benchmark, so under 1% in all |
| Searching only as far as a track could still win the plot | 1.00. In light clutter a birth is so dear that the whole gate counts. |
| Shorter boxes; batches of 24 or 160 plots in place of 64 | 1.00; 1.01 and 1.00 |
| A prediction for the gate that skips four covariances | 0.996, for a second copy of the equations |
| Bounds on each tile of strays; finding a scan's patches in a loop of their own | 1.00 each |
| Storing an old track's patch only every 2 s, and a plot's clutter cost once | 1.00. The wait moved to other lines of the profile. |
| Forcing the filters and the geometry inline | 0.97 to 1.00 |
| No uncommon traps in compiled code | 1.3, with no less compiling |
| Fewer loop optimisations in the compiler | Within the noise, with at most 8% less compiling |

I did not try the Vector API. It is still an incubating module, and is slow until it is compiled, which is when a node can least afford that.

## The result

This is the whole tracker at `8c7dfa7`, with the reviews' gains, against `29cc4aa`. The host was busy, with a load of 20 to 25. Times are µs an observation.

| traffic | before | after | ratio |
| --- | --- | --- | --- |
| The storm, 60,000 objects in six trackers, seed 5: with the compiler's start | 6.12 | 4.35 | 0.71 |
| ... two more rounds | 5.54, 4.87 | 3.52, 3.20 | 0.64, 0.66 |
| ... their first ten seconds, in which every track is born | 8.10, 6.51 | 4.90, 4.49 | 0.60, 0.69 |
| ... their flushes | 4.52, 3.61 | 3.12, 2.62 | 0.69, 0.73 |
| A steady 6.7 reports an object a second, 10,000 objects, seed 6: three rounds | 4.85, 3.79, 3.32 | 3.62, 2.73, 2.32 | 0.75, 0.72, 0.70 |
| 3,000 ships that report every 120 s: three runs | 52, 62, 50 | 25, 24, 24 | 0.38 to 0.49 |

A ratio of 0.65 would be 2.1 µs on the quiet host. That is inferred, and **2 µs was not reached in any run** at full size. The best, on seed 1 with a load of 12 to 20, took 2.9.

The picture is unchanged. These are the means of `quality --objects 15000 --seed 770001 --seeds 8`, and of `quality --trails --objects 8000 --seed 770101 --seeds 4`, at `fc30113`:

| figure | before | after |
| --- | --- | --- |
| Objects shown twice for over 10 s; spells of any length | 0; 20.9 | 0; 21.5 |
| Objects on the screen; with a live track, % | 99.79; 98.87 | 99.78; 98.88 |
| RMS error, m | 6.55 | 6.51 |
| Id switches an object-hour | 0.67 | 0.67 |
| RMS error of trails in a silence, m | 5.84 | 5.74 |

One test failed on the way, and was wrong. It required a vanished ship's track to leave a dense anchorage within 10 s, in three fixed layouts. That fails in 24 of 96 layouts both
before and after `cbe9816`, with a worst of 17 and 24 s. It now judges 24 layouts together, which is looser for any one of them (`15bcf87`).

## What remains

| part | share |
| --- | --- |
| Applying a plot, a quarter of it the filters | 22% |
| Reviews and the census | 19% |
| Searching, and keeping the index | 16% |
| Gating | 8% |
| Reading ahead for gates and updates | 8% |
| Reading and sorting reports | 6% |
| Births; fixes; rows | 2 to 3% each |

A tracker of 4,000 objects costs three quarters as much for each report as one of 24,000, so most of what is left is instructions, and no method has over 4% of them. Reaching the floor means fewer rules for each
report, and the one trial of that cost accuracy.

**A new process costs far more than a new coast.** Once compiled, the first ten seconds cost 1.4 times a calm second's time for each report. On one core with the compiler they cost three to four times. The optimising compiler
spends about 6 s on the tracker, and at most 0.2 s on any one method.
