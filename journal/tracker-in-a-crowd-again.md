# A report's cost, in open water and in a harbor of 20,000

**The problem.** The aims were half of 0.9.0's time for a report in open water, and a third in a harbor of 20,000. New rules had instead raised it to 1.6 times 0.9.0's in open water, and 1.14 times in a dense harbor.
**Both aims were missed.** This work takes off 6% in open water and about a quarter in the harbor, which now takes 0.77 of 0.9.0's time.

As in [the first attempt](tracker-in-a-crowd.md), builds took steps in turn in one JVM on a busy Xeon, where ratios repeat to about 1.5%. A digest of all rows, memos, lineage and revisions showed which changes publish the same.
*Open* is a storm of 10,000 objects in two trackers. *Dense* is the first 24 s of 5,000 ships at the large harbor's density, and *full* the first 14 s of all 20,000.

## What each change gained

| change | time, against the build before | picture |
| --- | --- | --- |
| The fields that bar a track from a report lie beside its estimate. A batch reads ahead all that a plot and its row touch. | 0.935 open, 0.976 dense | The same digest |
| Where three quarters of the last plots needed the wider search, it is made first | 0.94 dense, for a first version; 1.00 open | See below |
| The alignment skips plots among over 1,000 named ships | 0.97 dense | The same digest there |
| The index halves its tiles while an entry shares its bucket with over 120 | The plots' bucket scans fell from 7.5% of the dense profile to 3, together with the single search | Only the order of candidates |
| New berths are chained by cell. All had been sorted again after every 24. | That had been 7.5% of the full profile, and 1.2% of the dense | Only the order of berths |
| Those four together | **0.86 full** | |
| The census weighs at most 120 plots a millisecond | **0.86 full**, 0.95 dense | See below |

Over four new seeds of `harbor`, ships on the screen stayed at 99.92%, wrong names at 0.03% and long doubles with unconfirmed tracks at 4.75 a run. Id switches went from 0.65 to 0.68 an hour, which is within the seeds' scatter.

The first version of the single search let settled plots keep the rivals that only the wider search finds. Long doubles with unconfirmed tracks then rose from 36 to 58 in eight runs. So those rivals are dropped again.

The cap changed no figure of two harbors of 5,000 ships in six trackers. These are single runs of 40 s, without and with it. The last column may be a real cost.

| harbor | on the screen, % | live, % | wrong names, % | id switches an hour | long doubles with unconfirmed tracks |
| --- | --- | --- | --- | --- | --- |
| 20,000 ships, six trackers | 98.85; 98.79 | 93.82; 93.78 | 1.28; 1.21 | 20.4; 20.0 | 32; 33 |
| 10,000 ships, one tracker | 98.98; 99.03 | 94.71; 94.60 | 0.91; 0.88 | 15.8; 15.8 | 7; 14 |

The berths' sort was quadratic, and hid at 5,000 ships. Profile at full size.

## Tried and not kept

| idea | result |
| --- | --- |
| [Reading berths ahead, and a stay without a branch](tracker-in-a-crowd-again.berths.patch) | Nothing. A berth's count takes about 35 ns; it is dear because a young census weighs each plot about twenty times. |
| [Reading the table of recent plots ahead](tracker-in-a-crowd-again.copies.patch) | 1.01 open, 0.99 dense |
| Up to eight times the buckets | 8.6 boxes a search, for 8.7 |
| The small tiles in open water | 39 entries a search for 49, but 3.0 probes for 2.2 |
| Boxes that shrink sooner | 15% fewer boxes a search, for half as many listings again |
| Forcing the gate inline | Lost in the noise between separate JVMs |
| The compiler's usual inlining | 0.94 open, on the idle machine below. It doubles the compiler's work on a new node. |

## The result

With the cheaper reviews and rows too, at `99395218`, an otherwise idle AMD EPYC ran `tracker.TrackerSpeed 717001 10000 2 2` three times with a node's JVM options.
The second round took **4.5 to 4.8 µs a report, against 3.8 to 4.1 for 0.9.0**: 1.21 times as long. The first ten seconds, in which every track is born, took 10.3 µs against 6.7.

## The floor, and why there is no short path on flat columns

A settled plot now touches about 25 cache lines, six of them in its `Track`. With every miss overlapped, that is 0.15 to 0.4 µs. [The rules' instructions](tracker-report-path.md) add at least 0.4, so the floor is near 0.7 µs.

I did not build that path. In the open profile, applying the uncontested plots with their rows is 15% of the time, and their share of reading, searching and gating is under 15%.
If those cost nothing, the tracker would still take 0.7 of its time, and [a flat gate](tracker-common-report.md) has already lost once. In the dense harbor they are about 1%.

| share of the time, % | open | full, before the berths' chains and the cap |
| --- | --- | --- |
| Reading, searching and gating | 22 | 22 |
| Uncontested plots; contested ones | 15; 15 | under 1; 20 |
| Strays, births and hulls' ends | 8 | 3 |
| Reviews, and showing new tracks | 23 | 18 |
| The census | 3 | 29 |

So halving the time needs fewer rules on every path.
