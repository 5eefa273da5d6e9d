# What copies, rows and ghosts cost a report

**The problem.** In a profile of 15,000 objects on 6 trackers, writing rows took 4.6% of the time, ghosts 5 to 6%, `Copies` 2.8% and fixes 1.6%. `Casualties.excludes` did not show.
Ghosts also sent 14 bytes a report, which is twice what memos put in the log.

Builds took steps in turn in one JVM, on shared cores, once each. Ratios are good to about 1%, and each is against the build just before it, in settled traffic.

| change | time | output |
| --- | --- | --- |
| `Copies` keeps a log with an index of four bytes a slot, reads a scan's slots ahead, and settles by a cursor | 0.976 | same digest |
| A settled ship over about 220 m from the edge rests, so its ghost goes every 4 s and not every second | 0.965 | ghosts' bytes 14.2 to 10.3 a report |
| A short section's length takes no loop, and messages are found by a hash map | 0.99 | same digest |
| A belied velocity asks for a memo when it changes, so a row does not fetch that record | 0.99 | same digest |
| Lost: [calling each piece of a memo directly](rows-and-ghosts.direct-calls.patch) | 1.00 | same digest |
| Lost: looking at a plain track's notes only with its memo | 1.01 | |

The profile blamed the virtual calls for 1%, but removing them gained nothing. They are most likely just where the wait for a cold record shows.

[Resting with a ghost was once rejected](tracker-upkeep.md), since a stale ghost looks like a track that scans never see with its neighbour. That needs a neighbour's track close by, and a third of the ghosts sent were of ships
too far off for that. With cells of 2 km, where edges are everywhere, three runs of `real-coast` with 5,000 objects gave:

| | live, % | long doubles, in all | id switches an hour | wrong names, % |
| --- | --- | --- | --- | --- |
| before | 99.617 | 1 | 0.235 | 0.062 |
| after | 99.619 | 0 | 0.222 | 0.061 |

What is left is flat. A report writes a row of 88 bytes, and one in twenty a memo of 150. No method in that is above 0.7% of the tracker's time. Packing rows for the log, and applying them on a standby, were not changed.
