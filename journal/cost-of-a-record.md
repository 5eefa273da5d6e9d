# What a record costs

**The problem.** Between the tracker's rows and a stored record lay 23% of the storm's CPU and 22% of the national service's. The aim was half of that, with no higher latency.
**It was missed.** What is below removes about a sixth of it in the storm, and a tenth in the national service. Those two figures are sums of the rows below, and were not timed as a whole.

All runs were on a busy AMD EPYC virtual machine, whose speed changed by up to a quarter between runs. So each change is given by its own threads, or by its share of a profile.

## One record, counted

Three replicas, 150,000 reports a second and six shards make 240 records a second, of 54 kB. These are the kernel's counts in a calm cluster, for one record over all nodes.

| thread | sleeps | CPU, µs | why it sleeps |
| --- | --- | --- | --- |
| The three writers | 12 | 680 | Each waits for work, and then for its data, its inode and the disk's flush. |
| The links for appends and answers | 3.8 | 250 | Two appends, and the answers and ghosts for two peers |
| The link for confirmations | 1.9 | 110 | Two confirmations |
| The shards' threads | 4 | | The worker's beat, and the commit on each replica |
| The link for bulk | 0.6 to 1.6 | 40 to 80 | The ids of shared cells |
| The link for forwarded reports | 6.9 | 340 | Each request woke a thread at either end. |

A C loop that only writes and fsyncs 54 kB takes 137 µs. So the writers are at 1.7 times their floor, and **what is left falls only with the number of records or of eager replicas.**

## What changed

| change | what it gained by itself |
| --- | --- |
| A node times a task for starvation only when its workers' wait has grown, or every 4 s. It had spun for 8 ms four times a second, since workers on one beat always wait for each other. | At full size, 95 ms a second before and 2 after, of 2,100. In the whole storm it had been 1.0%. |
| A node that is already starved does so once a second. | Six nodes on seven cores spent 191 ms a second on it. By count, a quarter of that is left. |
| `Forwarder` gathers a gateway's reports until 4 ms before the workers' beat. | 82 ms a second and 1,661 sleeps before; 56 and 684 after. The p99 was 71 and 63 ms. At a fifth of the load it costs 5 to 10 ms a second more. |
| A checkpoint holds the commits that its tables have not taken. It had applied them, just before their summary came. | That had been 0.7% of the storm and 0.9% of the national service. Six nodes' keepers took 47 ms a second before, and 36 after. Checkpoints are a third larger. |
| Trails are summarised three times a minute, and not ten. One summary follows each final minute. | Links between sites carry 134 Mbit/s, for 144. With the next row, standbys run 1,950 instructions a report in the counted storm, under a budget that had been 2,450. |
| A held commit is only bytes, in blocks that follow its size. Open trails go straight into the checkpoint's buffer. | In the counted storm, with the two changes above, 803 bytes a report were promoted. These took 62, 50 and 45 off. |
| Among five replicas, a leader first has an entry on a partner's disk in its own site. The other three then commit as they store it. | Nine messages a record, for twelve. **A report reaches the stream in 43 ms and a screen in 51, for 64 and 69**, at the median; a later build had 46 and 57. Its answer takes 52 ms either way. The link for confirmations sleeps 28% less often, which saves about 1% of those nodes' CPU. |
| A record's few shared ids go with its answers and ghosts. A disk with 32 GiB to spare is measured once a second. | They had been 0.4% and 0.1% of the storm. Not timed afterwards. |

The six nodes were in three sites, 30 ms apart, on seven cores: `load.Load --nodes 6 --sites 3 --set shards_per_node=1 --coasts 2`. They took 73,000 reports a second for the keepers and links, and 20,000 for the latencies.
Each figure is of one pair of runs. **The whole cluster's CPU showed no gain with six nodes** (42.3 µs a report before and 45.4 after; 98 before, and 94 and 108 after), and 5% with three (16.2 and 15.3). All of that is within the noise.

On real processes, 584 trails were the same after a kill of all three nodes and their start from such checkpoints, and again after one more kill. `faults two-of-five` and the rolling upgrade passed, as did 4,000 new seeds of Raft's simulation.

**What they cost.** A leader that is alone in its site has no partner, and gains nothing. A new worker records up to 20 s of trails, in the background, where it had 6. A partner that freezes delays one commit by up to 16 ms.
A forwarded report misses the records that a worker cuts between beats. Nodes that are far apart, but named as one site, forward up to a beat later.

## Tried, or thought through, and not kept

| idea | why not |
| --- | --- |
| Zeros written ahead of a log, so that an fsync need not write the inode | 127 µs for 137 at 54 kB, and 137 for 139 at 120 kB, for twice the bytes. This ext4 has no journal. One that has may gain more. |
| `O_DSYNC` | 139 µs for 137 |
| Followers that no majority needs get their entries ten times a second | By count it saves 3%, with three replicas or five. But each commit would wait for chosen followers, the others' screens would be late, and an election would favour the eager. It is the next thing to build once most nodes have no reader of a shard. |
| A standby's thread is not woken on a node with no readers | 1% of the storm by count, and nothing where every node has a screen |
| The worker writes its own record | 0.7% by count. A stalled disk would then stop the thread that answers for the shard. |
| A checkpoint each minute | Half of what is left of them, but a restart would replay twice as much. |
| An observation's id once in a record | [Three bytes](what-standbys-cost.md#an-id-is-still-written-three-times) of 87, and no measurable CPU |

**The wrong guess** was that the news of commits among five replicas was worth 1% of the CPU. The leader's wait for its partner needed a timer, and waking the clock for that took back what the messages had cost. The log's writer now minds that deadline.
