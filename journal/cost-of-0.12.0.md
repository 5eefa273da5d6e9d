# Why 0.12.0 still costs more than 0.9.0

**The problem.** [0.11.0](cost-of-0.11.0.md) took 13.0 µs an observation for 10.2, got dearer after second 30, and was late or refused reports in its first ten seconds.

**The result** is a miss. The causes are traced in part, and none is mended. The figures are those of 0.11.0, on six cores of a shared AMD EPYC virtual machine, which also ran the sender.

## The stages

Each column is **one run** of `load.Load --rate 400000 --warm 50 --window 30` on three nodes, sampled in seconds 50 to 77. `-XX:ActiveProcessorCount=32` gave them a large machine's shards and threads.
Floors are earlier prototypes' times or estimates, from another processor, and leave much out.

| ns an observation | 0.9.0 | 0.11.0 | with 0.9.0's compiler options | floor |
| --- | --- | --- | --- | --- |
| Tracker | 3,817 | 4,298 | 4,449 | 150 to 300 |
| Logs, links and disk | 1,347 | 1,400 | 1,572 | |
| The rest of the shards' threads | 618 | 732 | 827 | |
| History, the table and checkpoints | 442 | 635 | 510 | 80 for history |
| HTTP, parsing and routing | 578 | 546 | 612 | 67 |
| Collector | 288 | 487 | 535 | |
| Compilers | 315 | 419 | 521 | |
| Admission | 419 | 401 | 464 | 4 |
| Encoding and the stream | 345 | 388 | 420 | 48 for encoding |
| Timers, alerts and unnamed threads | 123 | 237 | 407 | |
| The probe for starvation, which the false count of cores set off | 0 | 217 | 218 | |
| **All samples** | **8,293** | **9,762** | **10,538** | about 600 |
| The processes' CPU | 9,064 | 10,584 | 11,290 | |

Without the probe that is 15% more, so about half of the quiet machine's 27% did not show here.

**The wrong guess** was the compiler's new options. The old ones were no cheaper, and no quicker to start.

## The pause in second 50

In all five runs of 0.11.0 whose logs were kept, and in neither of 0.9.0, a heap outgrew its first 2.5 GiB at about second 50. Those collections took 180 to 560 ms, where others take 30 to 90.
The p99 was 450 to 840 ms for ten seconds. The logs show no election. A sixth run refused half its load from then on, but a profiler had just been attached to it.

After a collection a node holds about 1.55 GB, where 0.9.0 held 1.3. Just before the pause it gains about 400 MB more than usual. The likely source is checkpoints, though no trial has confirmed that.
`Delivery.capture` writes each into one new array, which grows by doubling, and `CheckpointSchedule` puts all twelve within a third of their interval.

**Not built:** a node would write one checkpoint at a time, into one buffer that it keeps, with their turns spread over the whole interval.

## The first seconds

One node with four shards took 140,000 a second from 20,000 objects. Its worst second had a p99 of 121 and 133 ms in 0.9.0, 261 and 194 in 0.11.0, and 252 and 232 with the old options.

The refusals show with `load.Load --nodes 1 --objects 30000 --rate 215000 --set shards_per_node=3 --warm 0 --window 10 --row 1`. The busiest worker is then nine tenths busy for four seconds, where in 0.9.0 it was for two.
92% of the workers' time is in fully compiled code, so a longer rehearsal would gain little. Births have become dearer:

| ms in the first 5 s, one run each | 0.9.0 | 0.11.0, which refused a ninth of those seconds |
| --- | --- | --- |
| The shards' threads | 6,857 | 9,010 |
| `Twins`, which is new | | 1,539 |
| Rows and memos | 233 | 675 |
| Ghosts | 277 | 493 |
| Finding fast objects | 223 | 490 |

A track that has not been shown is tried for a shared hull at every plot. In a replay, tracks under 2 s old took 85% of the time in `Twins`.

[A patch](cost-of-0.12.0.newborn.patch) tries such a track only when it is about to go live. In one warm replay, the first two seconds took 9.3 and 8.8 µs an observation, for 10.5 and 11.9.

| | without | with the patch |
| --- | --- | --- |
| Worst second's p99 with seeds 2 and 3, ms; none refused | 983, 879 | 551, 839 |
| With seed 1, where only the first run had a profiler | 1,711, and 5.4% refused | 1,031, and none |
| Broken, of 3,000 small worlds | 113 | 113 |
| Storm of 10,000 objects, three seeds: spells shown twice; the longest | 11.3; 2 s | 11.0; 2 s |
| Harbor, three seeds: the same | 20.7; 4 s | 19.7; 6 s |
| Harbor: points of live tracks lost to partitioning, at worst | 0.18 | **0.44**, for a target of 0.30 |

It was left out. Its gain in a cluster is unproven, one harbor misses a target that it had met, and neither the tracker's tests nor the seeded simulations have judged it.

[A second patch](cost-of-0.12.0.ghosts.patch) reuses the buffer for ghosts, and sizes the array of memos once. Those two places made about 5% of the first ten seconds' garbage. It compiles, but is neither tested nor timed.

## What would save most

1. The tracker's steady path, which is 44% of all.
2. Fewer records: logs, links and the shards' threads are 22%.
3. Checkpoints and the heap, for the slowest reports.
4. Births, for a start under load.
