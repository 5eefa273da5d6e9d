# What the fixes of 0.7.0 cost

Each pair of commits ran alternately, three times each, on a 32-core machine that ran nothing else. The load was
`cpu.py --rate 400000 --warm 30 --window 15 --seed 7`. Its warm-up is shorter than that of the manual's figures, so compare only within a row.
No run broke a promise.

| fix | CPU an observation before, ns | after | p99 before, ms | after |
| --- | --- | --- | --- | --- |
| Distress in every report (80d8b367) | 8,114, 8,133, 7,617 | 7,932, 7,956, 7,730 | not kept | not kept |
| One budget for clients (e176f543), with 200 officers | 11,169, 11,106, 10,396 | 10,982, 11,677, 10,262 | 99, 86, 80 | 99, 77, 88 |
| False aircraft and passing boats (db8e1568) | 7,729, 8,632, 8,665 | 7,915, 8,655, 8,279 | 86, 79, 83 | 76, 80, 84 |

Each median lies within its parent's range. The other fixes on the critical path were timed only together, against 0.6.0 and with 200 officers.
**Together they cost about 6% more CPU,** which is outside 0.6.0's range. Which of them costs it is not known.

| | 0.6.0 | 5fa70104 |
| --- | --- | --- |
| CPU an observation, ns | 11,657, 10,240, 11,214 | 11,722, 12,194, 11,888 |
| p99 on the stream, ms | 182, 72, 79 | 101, 93, 81 |

In a flood of plain JSON on two cores (`flood --objects 6000 --times 12 --more-objects --plain --after 20 --seconds 20`), 0.6.0 was compared with d27b6976:

| | 0.6.0 | with the fixes |
| --- | --- | --- |
| p99 on the stream, ms | 1,439, 1,367, 1,503 | 1,551, 1,351, 1,375 |
| Reports with no answer within 2 s | 0, 0, 193,981 | 19,656, 0, 8,436 |
| Distress reports not saved, of about 570 | 0, 0, 0 | 0, 0, 0 |
| Least share of objects on the screen, % | 98.7, 99.4, 99.4 | 99.6, 99.4, 99.4 |

Each [bug's file](bugs/README.md) has what its fix costs in availability or in formats.
