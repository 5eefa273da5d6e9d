# 0.6.0 against 0.5.0

**The question.** The aims were half of 0.5.0's CPU for an observation, and a p99 of 40 ms. Each part had been timed by itself, so what do they add up to?

**Method.** e829535 and 15096a14 (37624726 for the first row) ran in turn on a 32-core AMD EPYC virtual machine, three times each, with the same new seeds.
Two clusters ran at once, on separate cores. `cpu.py` measured 17 to 20 s, from second 38 or 45.

| load | figure | 0.5.0 | 0.6.0 |
| --- | --- | --- | --- |
| 400,000 a second, nodes on 8 cores | ns an observation | 6,021, 5,806, 6,195 | 6,004, 5,888, 5,922 |
| The same with 200 officers | ns an observation | 7,873, 7,570, 8,292 | 8,920, 8,530, 8,379 |
| | unsaved, % | 0, 0.88, 0 | 0, 0, 0 |
| 400,000 with 200 officers, all on 22 cores | ns an observation | 9,183, 8,701, 8,767 | 9,520, 9,182, 8,561 |
| | p99 on the stream, ms | 96, 93, 90 | 58, 58, 51 |
| | p99 to local views | 123, 112, 106 | 76, 75, 68 |
| | p99 to the whole coast | 327, 313, 303 | 178, 178, 166 |
| 150,000 in JSON, nodes on 6 cores | ns an observation | 14,459, 13,746, 14,043 | 13,122, 12,479, 11,817 |
| | p99 on the stream, ms | 74, 70, 74 | 69, 54, 50 |

**The CPU did not fall**, except by a tenth in JSON, and with officers it rose by up to 13%. History, encoding and the tracker's common report became cheaper. That was
spent on the [shorter beat](when-to-cut-a-record.md) (about 15%), on more frames, on fingerprints of saved ids (2.5%) and on the tracker's invariants.

## Wrong guesses

- We expected our own Raft to make a record much cheaper. An append costs what it did, since each shard still has its own frame, write and fsync.
- We expected tallies to halve the tracker. They gave 0.88 of its time.

## What is left

Logs and links are now 30% of the CPU, and the tracker 40%. One frame and one fsync a beat for each node was not built, nor were flat columns for settled tracks.
They are the two changes that could reach the aim, and the first would also pay for the 40 ms.

## Fault cases on the last build

Four groups of `faults` first ran at once on 8 cores each, beside a quality run. There `amid-moves` and `torn-tail` refused 8.9% and 3.8% of timely reports, where 1% is
allowed, and `calm` had a p99 to an answer of 1.7 s. To tell a full machine from a fault, both versions then ran side by side on 16 cores each, once.

| case | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| `amid-moves` | none refused; p99 to an answer 671 ms | none refused; 975 ms |
| `torn-tail` | none refused; 162 ms | none refused; 107 ms |
| `overload` | **fails**: 29% refused, no long double | **fails**: 32% refused, and **7 long doubles** (5 in the first run) |

The doubles are new in 0.6.0, and are not traced. Skipped scans are the first suspect: [overload](overload.md) saw false fast tracks in its floods.

## A soak of 48 minutes

`soak.py` on 8 cores: threads and files were flat. Native memory rose from 416 to 447 MiB on one node and from 440 to 461 on the other, and by 11 and 4 MiB in the last
8 minutes, so it is not shown to level off. A run of 12 minutes on 0.5.0 did not reveal that version's leak.
