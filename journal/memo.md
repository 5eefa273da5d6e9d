# What a row remembers

**The problem.** A row's memo had 32 bytes, in four layouts. Whatever did not fit was lost at a takeover, and went with a handoff only if someone had written a note for it.
So a lost track came back live, a doubt was forgotten, and a merge was undone.

## The options

| option | why, or why not |
| --- | --- |
| A note for each fact that is found to be missing | That was the way until 0.9.0. Takeovers, handoffs and ghosts each had their own list, and the lists differed. |
| The whole track in every update | Tried first. It cost 25.5 bytes a report. |
| One list of fields, written when a track's standing changes | Chosen. `Fields` writes and reads by the same list, and a field at its usual value costs one bit. |

A steady track's memo is written every 16 s, any other's every second, and at once when what an officer sees changes. That costs 7.1 bytes a report, and the notes 1.8.
A memo can thus be older than its row, so its times count from the track's own. A ghost and a handoff carry the same memo, and their own notes are gone.

The first 32 bytes are as they were. The covariance needs them anyway, and one migration reads the old layouts.

## What it gave

Of 1,000 small worlds from seed 5001, a takeover changed 22 before and [14 after](bugs/takeover-changes-some-small-worlds.md).

A track that cannot keep its id names the lost one in `formerly` (`Forerunners`). No rule reads that link, so a wrong one cannot hide a ship.
It is made only within a shard, and is not in the binary stream or the history.
