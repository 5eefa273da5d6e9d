# Two places for one casualty

**The problem.** A lifeboat within 60 m of a silent casualty gives the plots that her own two ends would. [Three attempts](bugs/alarm-follows-close-lifeboat-under-way.md) to tell them apart each traded one wrong place for another.
A long gap in a radar's reports is the same: the boat on her course may be she, or she may have sunk.

## The options

| option | result |
| --- | --- |
| Guess better | At 40 m and 5 m/s, the evidence is worth about 3 in log odds. No threshold gives both few lost wrecks and few lost hulls. |
| A note with the other position | Not built. It is not on the map, and TAK and webhooks' readers would go on following one track. |
| A second track with the alarm, and so a second alert | Chosen. It needs no new format, and an officer closes the wrong one. |

`SplitEcho` follows three readings of the two plots: she is their middle, or either one. When one plot is left, it weighs whether she is the one that has gone. `SecondPlaces` marks the place if that chance is above 1 in 200.
If the two draw 60 m further apart, they are no hull, and the other track gets the alarm by the same measure.

These are runs of 100, with plots good to 10 m. Each cell has the runs with no alarm within 150 m of her, before and after, and then those with two alarms.

| at 5 m/s | 30 m | 40 m | 60 m | 90 m |
| --- | --- | --- | --- | --- |
| She sinks | 99; 1; 94 | 98; 0; 86 | 42; 0; 31 | 1; 0; 1 |
| The boat draws off | 35; 0; 36 | 38; 0; 5 | 17; 0; 0 | 0; 0; 0 |
| She hoists the boat | 3; 2; 60 | 5; 1; 4 | 9; 0; 0 | 0; 0; 0 |
| Her own echo splits for 100 s | 0; 0; 78 | 0; 0; 39 | 0; 0; 1 | 0; 0; 0 |

The last row is the cost. At rest, every such cell is 0 to 6.

## What else was wrong

- The old test for a boat took the plot that another track had won for the boat's. That changed from scan to scan, so the mean way between the two shrank to nothing, and up to 9 runs in 100 "proved" a boat on the wrong side.
- A hull could grow without end. A lifeboat that drew ahead at 3 m/s was her bow until it was 300 m off, with the alarm halfway.
- Putting her back on her own plot was not enough. The track that had lived on that plot won it again, and she starved, in 64 runs of 100. It is now merged into her.
- Calling the boat that has drawn off her company starved her too, since she then yields every lone plot until the boat has a track.
