# The tracker's index, and late reports

The index has since been replaced; see [tracker-report-path.md](tracker-report-path.md#the-index).

**The problem.** On the cluster the first tracker took 10 µs an observation against a goal of 1.5. A profile put three
quarters of that in finding and gating candidates.

| index | µs an observation | commit |
| --- | --- | --- |
| Linked lists of slots by tile, rebuilt every second, with a sketch of each track in a side array | 6.5 | `13bb76a` |
| The sketch inside each tile's array; a track is listed with slack, and again only when it outgrows that | 2.8 | `7589a4c` |

Both are single runs of 20,000 objects in one process on a busy shared machine, so only the ratio means much. The second
commit also made the search for unhinted aircraft guess less often: its guesses had huge boxes, and every plot met them.
Without the rebuild, upkeep could be spread evenly over the steps. The duplicate rules that came later gave some of the
gain back. What remains is mostly cache misses in the search and the gate, and the goal is not met.

**Late reports.** The prototype ran a track's present course backwards and kept no history. That fails for anything that
has turned, and in a flush most reports are late. Each track now keeps eight waypoints, and a second grid lists those trails.
I blamed back-prediction for a storm's 87% of reports on their own track, but trails alone did not move that figure: the cause
was the period estimate (see [sensor-models.md](sensor-models.md)), and with both it was 98%. So the trails' own gain is not
measured. They stayed because they keep a late report's search small.

**Geometry.** There is no projection. Each track's filter is in metres from its own position, and offsets come from tables,
so the antimeridian and the cube's corners are not cases at all, and the poles are one branch.

**Bookkeeping is objects.** Filters, looks, trails and the index are flat arrays. The thirty small fields of a track are one
object, since they are read together and a column each would cost a cache line each.

## Waiting for memory

At 400,000 reports a second, a profile's top lines were all first reads of a track, its filter or its bucket. Java has no
prefetch instruction, but plain reads that do not depend on each other overlap just as well. `Prefetch` makes them for 64
plots at a time, before the search and again before the gate.

Counting then showed what the profile hid. A plot scanned 60 index entries and was compared with 2.8 tracks, and over half
of those entries and 1.2 of those tracks were guesses at aircraft, made from three false plots in a line. A guess now
ends once the tracks around it have had three plots, and needs more support where strays are many.

| six trackers in one process, 400,000/s, seconds 20 to 35 | µs an observation, on six machines |
| --- | --- |
| Before | 2.15, 2.26, 2.28, 2.34, 2.35, 2.41 |
| Reads ahead, a scan without branches, shorter-lived guesses | 1.69, 1.75, 1.75, 1.79, 1.83, 1.86 |
| ... and fewer guesses | 1.65, 1.66, 1.70, 1.76, 1.79, 1.79 |

The picture's score did not move in 48 runs. I expected reading ahead alone to halve the time, and it gave a tenth: the
profile is flat after it. The search is still the largest part, at 23%.

A step's rows are written at its end, when the tracks have left the cache again. Reading ahead there too took that part from 9.0 and 9.8% of
the tracker's samples to 5.4 and 5.1%. The whole time varied by more than that on the busy machine, so only the profile shows the gain.
