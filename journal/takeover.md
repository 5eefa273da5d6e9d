# Answering before the tracks are read

**The problem.** A new worker read all its rows and reviewed them before it answered: 2.4 s for 495,000 tracks. That also held a worker to 500,000 tracks, or 1.9 GB.

**The floor.** Making a track from its row takes 1 to 3 µs, mostly in fresh memory, so no tuning reads 850,000 in 0.3 s. One pass over the rows' columns takes about 0.15 µs a row.

| option | why, or why not |
| --- | --- |
| Keep workers under 100,000 tracks | Each shard's records have a fixed cost, so this costs CPU all the time. |
| Run trackers on standbys | Three times the memory, and the index's upkeep on every copy. |
| Read a track when something looks for it | Chosen. |

## The design

Every rule finds tracks by id, by identity or by place, so three look-ups first ask `Unread`. It makes one pass over the table, and chains the rows by identity and by tile, each with how far a search could find it in the
next 8 s. Casualties, corrected tracks and those that could be anywhere are read at once. The table is not copied: only this tracker's own rows change it, so an unread row stays as it is.

The rest are read between steps, 2,000 at a time, while no reports wait. A worker with no spare time reads them in its steps from the third second to the eighth. Reviews wait for the first spare time, or a second.
Since 0.14.0 they are read within steps, as [the budget](step-budget.md) allows, and [a flush has up to 40,000 read at once](tracker-lighter-paths.md#a-takeover-amid-a-flush).
After an outage all tracks are judged before the first report, so all are read first. So they are after a failed step, or a report would be blamed for a faulty row that it had woken.

| step, for 850,000 tracks in one thread of a busy Xeon | longest step, ms |
| --- | --- |
| Whole tiles of 730 m, around each search | 980 |
| Only the rows in reach | 650 |
| Reading is charged to the reviews' budget, since each review woke its neighbours | 220 |

**A wrong guess.** I first read a share in every step. On a cluster the worker took those long steps for the cost of its rows, kept its steps small, and refused 40% of the requests for ten seconds.

## The result

`testing/benchmarks/cluster/takeover.py`, with three nodes and the sender on six cores of an AMD EPYC, and five such clusters at once. Figures are the longest time with no answer, in seconds. No request was refused.

| tracks, fault | before | now |
| --- | --- | --- |
| 50,000, kill | 0.32 | 0.10, 0.11, 0.14 |
| 495,000, kill | 2.30, 2.38, 2.51 | 0.30, 0.32, 0.39 |
| 495,000, freeze | 3.46 | 0.72, 0.82, 0.83 |

Most of what is left after a kill is `Backlog.flush`, which applies the up to 6 s of commits that a standby has kept unread. It took three times as long as the pass over the table.

With every takeover made to read on demand, however few its tracks, 387 of 388 tests of takeovers, outages, corrections and alarms passed. The other had a tracker that took its first step 20 s after an outage, which is now read at once.

## The limit stays at 500,000

`Tracking.MOST_TRACKS` was raised to 850,000, which is 3 GB, and put back, since no cluster was seen to take such a worker over. In one thread it passed `LargeTakeoverTest`.
The first runs of the benchmark were given too little time. In the next, the fleet seems to have spilt into a second cell, so that no worker had it all; it is now drawn closer.
The last had one core a node, and never became calm: collections took up to 1 s in heaps of 6 GB, and workers kept changing. Run it with two cores a node before raising the limit again.
