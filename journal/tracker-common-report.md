# Making the common report cheap

**The problem.** The tracker was nearly half of a cluster's CPU, at 2,660 ns a report, and the aim was 1,300. [The last attempt](tracker-report-path.md) left a flat profile,
so the only way on was to do less for most reports. **The aim was missed:** the changes here take 0.88 of the time, and the new invariants had added about 7%.

## Measuring

Two to four builds ran in one JVM, under a class loader each, a step in turn, on recorded input, with 32 MiB written between steps. Only the ratio of their threads' CPU counts, and it
repeats to about 1%. The *steady* input is Tessaly with 20,000 objects and 6.7 reports an object a second, in two trackers, from second 22 to 45. The *storm* has the usual
rate, with a silence and its flush, so that 41% of its plots are late. Each change was also scored on four storms of 15,000 objects.

Counting came first. Of the steady plots, 86% go surely to a track that is at ease, and 65% fit no other. Three in four carry under an eighth of the information that their track has.

## What each change gained

| change | steady time | picture |
| --- | --- | --- |
| `Tallies`: sum a settled track's plots, and filter them about once a second | 0.93 | RMS error in storms 6.51 m for 6.54; at the steady rate 3.88 for 3.81 |
| The fields that such a plot touches lie together, in `Vitals` | 0.98 | The same digest |
| A quarter of a large scan teaches its sensor; clutter is reckoned once a scan; no census for open water | 0.98 | No change |
| Search to 3.2 standard deviations, and to 4 only if no track at ease is that near | About 0.98 | No change |
| A plot that fits one settled track skips the assignment | 1.00 by itself, and 0.965 after the narrower search | No change |
| All together | **0.88** | |

Holding plots back had been tried twice, and cost 1 to 6% of accuracy, since the published position lagged what was known. A tally moves the track at once by the Kalman shift, which is a 2 by 2 solve.
The models are all measured from the track's position, so they move with it. Two thirds of the plots take this path, and the filter fell from 8% of the profile to under 3%.
A track in doubt gets the full rules, and so does a plot that is late, contested or surprising.

## Tried and not kept

| idea | steady time |
| --- | --- |
| Flat columns for the gate: five floats a settled track, in place of its filter and the gate's rules | 1.03. The filter's lines were then missed later, one at a time. |
| Reading a scan 64 reports at a time, into reused objects that stay in the cache | 1.03, and no better with 24 or 256 |
| The index's courses apart from its boxes, two to a cache line | 1.03 |
| Searching to 2.6 standard deviations | 0.955 against 4, but a fifth more brief doubles |
| Skipping the assignment for a clear winner among rivals too | 1.00 |
| Reading ahead for moorings, taught plots and strays | 1.00 to 1.01 |
| Tallies of 1.4 s, and one plot in eight teaching | 0.98 to 1.02 |

I expected the tallies to gain 13%, the flat gate 7% and the reused reports 3%. Each time, work that looked dear in the profile was mostly a wait for a cache line, which some later step then paid for.
The Vector API was not tried: the filter is now too small a share, and an earlier trial on the index's scan gained 1 to 2%.

## The result

Against 0.5.0, with every other change of this version to the tracker as of `20427db8`, three rounds took 0.93 to 0.96 of the time on the steady input, and **1.04** in the storm. Late plots take no short path.

| part | share of the steady time |
| --- | --- |
| Searching, and keeping the index | 18% |
| Gating, with its reading ahead | 14% |
| Applying plots, with their bookkeeping, reading ahead and rows | 30% |
| Reading and sorting reports | 8% |
| Reviews; the census | 6%; 5% |
| Strays and births; fixes | 5%; 4% |

Every plot still needs a search, a gate, a record of its scan and a row, and those alone are over half. To halve the time, a plot that changes a track little would have to go without a row,
and be listed on the next one. That would also cut the cost of history, the logs and the stream, but it delays the plot's update by up to a second.
