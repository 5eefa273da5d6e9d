# Working out trails and the table once

**The problem.** Each of a shard's three replicas skimmed every row for its table of tracks and again for its trails. With checkpoints and the
store, that was a seventh of all CPU. It ran on the thread that commits, which stood still for 7 to 31 ms twice a second, and for about 100 ms
at each checkpoint. [Earlier work](bytes-path.md#replicas-skim) had tuned the skimming, and what was left mostly waited for memory.

All figures are nanoseconds an observation over three nodes, by `testing/benchmarks/cluster/cpu.py --rate 400000 --stages`, in seconds 40 to 100.
The nodes and the checker shared an 8-core AMD EPYC virtual machine, whose speed changed by half between runs. So each run is **scaled to a tracker's
time of 4,000 ns**; the tracker's speed had not yet been worked on. That also removes an error in how `cpu.py` then counted observations. The roofline's machine had a tracker's time of 2,660. All these runs were short
of CPU at the start, and refused 3 to 12% of reports.

## Options

| design | why not |
| --- | --- |
| Standbys keep nothing, and final minutes go through the log | A new worker must replay 100 s of log, which a rebuilt replica does not have. Keeping it would take 170 MB a shard, in checkpoints too. |
| The worker marks the rows that matter | A quarter of all rows matter, and they are the dear ones. By our count it saves 40%. |
| The worker sends its open minutes whole, every 20 s | 6 bytes an observation, and a byte in the log costs 7 ns. |
| One table for the shard's state and its trails | It saves only the table's share, and readers would change the worker's state. |
| **Every 6 s, the worker sends what changed** | Chosen. Only this was built. |

A *summary* says what some commits did to a table. For the tracks, that is each one's last row and memo. For trails, it is each changed track's last
row, its sensors and its new points. It goes into the following records in pieces of 64 KB. A standby holds the commits, and drops them unread
when their summary comes.

**It is only a short cut.** The commits still say everything. A takeover, a read or a checkpoint applies the commits that are held, about 7 s of them at most,
and a summary may be applied on top of the first few of its commits. So a lost summary costs only time, and no failure needs a rule of its own. A
shard with under about 250 rows a second sends none. The worker's own table goes by the summary too.

Making and applying summaries of trails, the promises' watch and the bytes of a checkpoint are now on other threads. The replica's thread only queues them.

## What each step gained

| step | history | table and watch | checkpoints | all, with RocksDB's threads | longest collection, ms |
| --- | --- | --- | --- | --- | --- |
| Before, five runs | 733 to 824 | 290 to 318 | 100 to 119 | 1,163 to 1,270 | 234 to 482 |
| Summaries, three runs | 434 to 529 | 173 to 210 | 134 to 157 | 803 to 923 | 408 to 899 |
| Checkpoints written on the keeper's thread, one run | 469 | 201 | 146 | 854 | 532 |
| `Slots`, commits set aside, one buffer for a checkpoint, two runs | 389, 402 | 125, 134 | 80, 90 | 633, 652 | 294, 613 |
| A first heap of 2.5 GiB, two runs | 382, 426 | 128, 135 | 91, 114 | 664, 689 | 91, 105 |

In `tessaly-storm` in JSON, the stage went from 1,419 and 1,431 to 1,042, in one run. It gains less there, since a track has a third of the reports.
The builds before and after both had a p99 of about 4 s on the JSON stream in that pair.

The three changes of the fourth row were not timed apart. In the profiles, `Slots` took the look-ups of one replica from about 90 ns to 50.

**Summaries made the collections worse**, as the table shows. Commits now lived for 5 s, overflowed the survivors' space, and filled the old generation.
Their bytes are now copied into blocks that are used again, for 17 ns. The longest pauses had another cause, which came with
[fingerprints](reused-ids.md#what-it-cost): the heap had to grow, inside a collection, onto pages that the host had not supplied yet. A node holds 640 MB
at this rate, and its first heap is now large enough. An idle node pays 0.75 GiB for that.

**Takeovers** now apply up to 7 s of commits first. The longest stall of `faults kill --objects 12000`, which includes the node's return, was 381, 436, 584 and 927 ms,
against 443, 454 and 583 before. That is too noisy to show a difference, and takeovers at 400,000 a second were not timed. `cluster/reads.py` kills a node after
a load and compares the trails that its standbys give: none of about 17,000 differed, in three runs at 300,000 a second. Until the cells have come to rest,
two reads differ in a few last points with or without a failure, which at first looked like a fault of the summaries.

## The floor, made honest

The roofline's 115 ns left out the store, final minutes and checkpoints, and counted the skimming three times. This estimate is for its machine.

| work | floor | now, scaled to its tracker |
| --- | --- | --- |
| One skim each for trails, the table and the watch | 47 | 140 |
| Holding commits, and making and applying summaries | 25 | 85 |
| Final minutes, at 3 µs a track and replica | 22 | 65 |
| Storing observations: four copies and a fresh page, three times | 35 | 85 |
| Checkpoints: two copies and a write of 26 bytes an observation | 15 | 60 |
| all | 145 | 435 |

On that scale the stage went from 800 to 435. It is at three times its floor, and misses the aim of 300. Later builds gave 480 to 500, in seconds 70 to 130 and
against a tracker that had become quicker.

## Tried, and not kept

| idea | result |
| --- | --- |
| Larger thresholds for `malloc`, so that RocksDB's memtables keep their pages | No gain. Faulting them in is still 45 ns. |
| Promoting after one collection, and nothing else | The longest pause went from 408 to 269 ms in one pair, and the collector's CPU stayed. Two collections were kept. |
| Growing a list with fastutil's `size(n)` | It grows by exactly one, which made a summary quadratic: 215 ns, and twice the collections. |
| Writing a minute's index of tracks in order of id | No gain in two pairs: sorting took what the store saved. |
