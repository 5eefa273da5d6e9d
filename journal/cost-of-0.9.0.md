# What the fixes of 0.9.0 cost

Each pair of commits ran alternately, three times each, under `cpu.py --rate 400000 --officers 200 --warm 30 --window 15 --seed 7`, on 32 cores.

| commits | CPU an observation before, ns | after | p99 before, ms | after |
| --- | --- | --- | --- | --- |
| 0.8.0 against a423b8c2 | 16,391, 13,259, 12,884 | 11,427, 14,816, 13,283 | 387, 133, 170 | 108, 297, 327 |

No run refused a timely report. The host was busy in the first run of 0.8.0 and the second of a423b8c2, and the differences lie within the spread of the runs.
The fixes were timed together, and not each against its parent.

Each [bug's file](bugs/README.md) has what its fix costs in availability or in formats.
