# What a report costs in a dense harbor

**The problem.** When 20,000 ships appear at once within 4 km, one worker gets 150,000 reports a second at 9 to 14 µs each, and refuses nearly half until the balancer has spread them.
To refuse none it would need about 5 µs. **That was missed.** [A second attempt](tracker-in-a-crowd-again.md) put part of this in the product.

Builds took turns step by step in one JVM, on one recorded input, on a busy Xeon. Copies of one build differed by up to 4%. *Dense* is 5,000 ships within 2 km, which is that density, at about 22 µs a report there.
*Open* is Tessaly with 15,000 objects in two trackers, at about 9.

| share of the first 14 s of all 20,000, with the changes below | % |
| --- | --- |
| Searches, half of it the scan of buckets | 19 |
| Applying plots and writing rows | 18 |
| Reviews; showing new tracks | 15; 8 |
| The census, which was 27 of a smaller harbor's before its cap | 11 |
| Gates | 6 |

Solving the assignment is under 4%, so a quicker solver would gain nothing. Some of the searches are counted in the reviews too.

| change, each added to the last | dense: first 10 s; later | open: first 10 s; later |
| --- | --- | --- |
| 0.9.0, for comparison | not run | 0.78; 0.87 |
| `Copies` in flat arrays, read ahead | not run | 0.98; 1.00 |
| Reading ahead the sight, the transponder and the trail's pace, which each row now needs | 0.98; 0.98 | 0.96; 0.93 |
| The alignment skips plots with over 1,000 named ships around | 0.98; 0.92 | not run |
| No second, wider search for a plot that already fits three tracks | 0.85; 0.88 | 0.95; 0.93 |
| The census weighs at most 120 plots a millisecond | 0.84; 0.82 | not run |

So the tracker has become 15% slower since 0.9.0, and 28% at a cold start. On an otherwise idle AMD EPYC, three runs of `tracker.TrackerSpeed 616001 10000 2 2` took 3.9 to 4.3 µs a report, against 3.1 to 3.3.
Writing memos is 3% of a profile, the search for fast objects 6% and the alignment 3%.
The time that seemed to go on `Casualties.excludes` is the wait for a cache line of `Track` that is not read ahead.

[The first two changes](tracker-in-a-crowd.reading-ahead.patch) publish the same rows as before. [The other three](tracker-in-a-crowd.dense.patch) scored the dense harbor and `convoys` about as before.
In six seeds of `harbor`, names on another object went from 0.03% to 0.06, so they wait for more seeds.

**What is left** is flat. A track has five objects and lies in six arrays, so even the common plot reads over 20 cache lines. Halving the time needs that plot's fields in one or two lines of one array.
