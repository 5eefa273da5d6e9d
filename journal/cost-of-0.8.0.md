# What the fixes of 0.8.0 cost

Each pair of commits ran alternately, three times each, under `cpu.py --rate 400000 --seed 7`. The warm-ups are short, so compare only within a row.

| fix | CPU an observation before, ns | after | p99 before, ms | after |
| --- | --- | --- | --- | --- |
| Ids of 64 bits (39e8617a), with `--warm 20 --window 10` | 12,003, 9,918, 11,162 | 11,899, 10,318, 11,051 | 195, 112, 140 | 209, 142, 323 |
| 0.7.0 against 075fd142, with `--officers 200 --warm 30 --window 15` | 13,014, 15,095, 12,884 | 13,116, 16,679, 15,648 | 134, 823, 114 | 275, 1,415, 229 |

**Together the fixes about double the p99 in a storm, and cost 1 to 21% more CPU.** The machine's host was busy in the second pair, and somewhat in the third run of 075fd142, so the CPU is not known better than that.
In its second run 0.7.0 refused 1.4% as `overload`. No other run refused a timely report.

The longer ids raised the p99 in each pair, and not the CPU. The other fixes on the critical path were timed only together, and a few came after 075fd142.

Each [bug's file](bugs/README.md) has what its fix costs in availability or in formats.
