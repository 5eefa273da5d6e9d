# Spare shards

**The problem.** A record costs about 1.4 ms whatever it holds, and a worker uses one core at most. The number of shards follows the cores, so it is too high at the brief's load, and too low at 2,000,000 a second on a shared host.

**The result** is a miss. Spare shards are built, and are off by default. With them a cluster uses nearly all its cores, but saves only 1,300,000 to 1,500,000 a second, where the aim was 4,000,000.

**Deleted in 0.14.0.** The setting broke the promise of 3 s in both runs that used it, and saved 8% of the CPU at best, against as many ordinary shards. The shards of
nodes that have left are no longer emptied either. A cluster that was founded with spares uses them as ordinary shards. The rest of this page describes 0.13.0.

## The options

| option | verdict |
| --- | --- |
| Add shards under load | Not built. Clients that share the stream with `shards=` would miss the new ones in silence. |
| **All shards exist from the founding, and most have no cells until they are needed** | Built, as `spare_shards_per_node`. |
| A shard for each core, all with cells | Measured below, as `shards_per_node: 8`. |
| One journal for a node | Not built. A trial saved 4 to 9% with four shards a node, and nothing with two. |
| Several trackers behind one log | Not built. It would save records, and the logs' and links' threads were only 5% of the CPU at the highest rate. |

`Packing` opens spares once the workers have been over half busy for 3 s, and closes them after a calm minute. A cold worker is always busy, so for the first 30 s a report counts for 6 µs at most.
A spare commits every 0.75 s while anyone reads, and else every 2 s. The same code empties the shards of nodes that have left, and that part is on. Closing was tested only in the balancer's model.

## The figures

Each row is **one run** of `load.Load --warm 40` on an AMD EPYC virtual machine of 32 cores, from a cold start, with a window of 15 or 20 s. Only rows in one group had the same machine and build.

The brief's load, with each pair side by side on 16 cores each:

| shards a node | cores | p99, ms | to a screen | unsaved in the first 10 s |
| --- | --- | --- | --- | --- |
| 4 | 3.42 | 48 | 56 | 5% |
| 2, and 6 spare | 3.14 | 48 | 51 | 13% |
| | | | | |
| 4 | 3.38 | 44 | 49 | none |
| 4, and 4 spare | 3.57 | 49 | 58 | none |

Coasts of 400,000 a second, with the nodes on 24 cores. A star marks a host that was short of CPU.

| shards a node | offered | saved | cores | p99 in the window, ms | in the worst 10 s of the start |
| --- | --- | --- | --- | --- | --- |
| 8* | 2,000,000 | 1,450,000 | 21.4 | 1,871 | 2,559 |
| 2, and 6 spare, with a heap of 12 GiB | 3,200,000 | 1,530,000 | 21.8 | 2,159 | **4,015** |
| | | | | | |
| 2 | 2,000,000 | 1,040,000 | 10.9 | 991 | 2,319 |
| 2, and 4 spare* | 2,000,000 | 1,270,000 | 19.0 | 2,671 | **4,127** |

The last row does not count, since its sender ran 1.5 s late. One more run with spares never finished on a starved host. None that finished lost or repeated a report.

## Why they are off

Both runs with spares broke the 3 s promise as they began, and neither without them did. In the first, the worst seconds were those in which cells moved. In the second they came before any move, on a busy host, so the cause is not known.
That run had a spare begin strained if it was filled in an overload. This showed no gain, and was taken out.

Packing onto two shards saves 8% of the CPU, but a cold start then refuses more. Resting spares are not free either: the second pair has them at 6%, though one run can differ by that much.

## What limits the rate

**The wrong guess** was that idle cores were all that stood in the way. Twice the cores saved at most half as much again, since a report then took 14 to 15 µs for 10.5. For 4,000,000 on 24 cores it would have to take 5.

| with 8 shards a node | cores |
| --- | --- |
| The shards' threads, with the tracker | 11.2 |
| The collector | 3.8 |
| HTTP | 0.9 |
| Summaries and checkpoints | 1.0 |
| Logs and links | 1.0 |

**The heap is the first limit.** Nodes on loopback keep the usual 6 GiB. With five coasts it filled about every ten seconds, and each full collection took 0.3 to 0.4 s and left 3 to 4 GiB.
With eight coasts, 12 GiB filled too. So much lives just long enough to be promoted. We did not find out what.

## Small changes, not timed by themselves

Readers parsed each commit's whole ledger for one small part of it, and now leave out the saved ids. `canFailAlone` and `shardCount` walked all shards, several times for each record.
