# What standbys cost

**The problem.** With five copies, whatever a replica does for a row is done five times. A study of 0.13.0 found that every standby applied every row, and that
checkpoints were 58% of all that entered the old generation. Its unsafe trial of *thin standbys*, which kept no trails and left the ids out of checkpoints, saved 0.8 to 1.6 µs a report.

The *six-node model* here is `load.Load --nodes 6 --sites 3 --set shards_per_node=1 --coasts 4 --objects 12000 --rate 30000`: 104,000 reports a second, five copies, no screens.
The nodes had `-Xmn192m`, and shared eight cores of a busy machine with the load. That machine's speed changed by up to a fifth between runs, so CPU is given as a share of the profile.

## What changed

| change | what it gained |
| --- | --- |
| A read of the worker's table leaves its commits held, so the summary still covers them | In the counted storm, standbys apply 0.04 rows for a report and run 2,420 instructions. Their budgets had been 2 and 4,250. **Links carry 15% more.** |
| One buffer for all of a node's checkpoints (`StateBuffer`), and one for each replica's open trails | Promoted: 35 and 47 MB a second before, 3.3 after |
| Two sets of lanes take turns, and a reader copies the lane that it needs | 8.6 before, 0.2 after |
| Tracker states reuse each other's room, and are read without a copy | 7.7 before, 1.1 after |
| A minute of trails begins as large as the last | 5.6 before, 5.2 after. The run was too short to have a whole minute before. |
| Saved ids are merged straight from a record's bytes | 1.3% of the CPU before, 1.0% after |
| A table whose rows seldom replace each other takes each commit at once, with no summary | With 690,000 tracks, the cells gave no answer for 0.23 s after a kill, in one run. Earlier releases took 0.27 to 0.40. |
| The table's summary covers 12 s, and either kind up to a million rows | A third of the links' extra bytes are gone again. A takeover of 100,000 tracks at 50,000 reports a second took 0.22 s, against 0.31 with none of these changes, in one pair. The longer summaries of a storm were not timed. |
| A backlog gives back the blocks that it has not needed, and keeps no tracker states for the trails | Not measured apart |

"Promoted" is what outlived two collections, by sampled allocations, over all six nodes. The five changes that have such figures ran together, and each figure is of that change's own allocations.
In all it fell from 68 and 81 MB a second to 18, of which the tracker has 4. Allocation fell from 375 and 403 MB a second to 283.

## All together

Each build has only these changes, or none. The runs are in their order. *These parts* are the collector, the table, ids, history, RocksDB and checkpoints.

| nodes, build | CPU a report, µs | these parts, for the tracker's 100 | promoted by the collector's log, MB/s | between sites, Mbit/s |
| --- | --- | --- | --- | --- |
| six, without | 27.4 | 65 | 18.1 | 175 |
| six, with | 28.1 | 52 | 8.5 | 192 |
| six, with | 26.8 | 52 | 6.7 | 195 |
| six, without | 28.6 | 68 | 14.6 | 175 |
| three, without | 36.2 | 40 | 2.9 | |
| three, with | 30.3 | 36 | 2.5 | |
| three, without | 33.0 | 40 | 1.9 | |
| three, with | 32.8 | 34 | 0.9 | |

The three nodes had one of the coasts, on three cores. All runs were profiled, and were still compiling. The log's figure leaves out the arrays that are born old, such as a checkpoint's.

**The gain is about 3% of all CPU on six nodes, and 1% on three.** The whole cluster's CPU cannot show so little here. The live heap is larger, by the buffers that are now kept:
about 60 MB a node and 12 MB a replica in this model. A full heap takes back the checkpoints' buffers.

On three nodes with a zone, after 125 s of load, 837 trails and 245,924 observations were read after each of these: a kill, that node's return with no logs and the kill of another,
and a restart of all. None differed. In that load's profile, no standby applied a commit to its table except for a checkpoint.

## Thin standbys were not built

Most of the trial's gain was the collector's, and reusing the arrays has that with no new format. This is all that thin standbys could still save:

| work of the four standbys | calm, % of all CPU | in a flush with a lost site |
| --- | --- | --- |
| Holding commits for the trails, and applying their summaries | 0.8 | 0.7 |
| Making final minutes, without storing them. The code was cold. | 0.8 | none fell in those 20 s |
| Open trails in checkpoints | 0.4 | 0.4 |
| Merging ids, and writing them in checkpoints | 0.7 | 0.7 |

That is under 3%, before the final minutes are shipped. Three designs were thought through, and these costs are estimates.

| design | why not |
| --- | --- |
| Checkpoints point into the log | A national shard logs 2 GB in 105 s of a storm. A new worker would read that, and record 28 million rows, just when a site has been lost. A restart would read it for each replica, and a wiped node would have to copy it before it could lead. A full disk or one damaged file now cuts the log up to the checkpoint, which would lose trails. |
| Standbys keep ids as bytes | The trial merged 1.3 million in 35 ms. A national shard has 18 million in a storm, which is half a second at each takeover. |
| Standbys keep the trails' summaries unread, and the worker ships final minutes | It is safe, since a standby can always fall back on what it holds. The summaries are as large as the minutes, and the held commits must go into checkpoints, at a new level. It would save about 1.5%, for some 200 lines and more work at a takeover. |

The last is the one to build if a replica's trails ever matter. Far more goes on each record, whatever it holds: waking threads, messages and fsyncs were 29% of the calm model, and 15% of the flush.

## An id is still written three times

These are a record's bytes for each report in the counted storm, while the table's summaries covered 6 s.

| rows | tracker states and notes | summaries | observations | saved ids | lineage | the rest | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 17.3 | 21.5 | 16.1 | 12.8 | 12.5 | 2.6 | 4.2 | 87.0 |

Eight of the saved ids' bytes are the fingerprint, which is written once. Deriving the ids from the observations would make every replica decode every report, which costs more than
carrying 12 bytes. Readers begin in the middle of a segment, so they cannot derive the lineage from it. Packing the groups and runs of the ids more tightly would save about 3 bytes, at a new level.

## The collector's sizes

What a young collection still copies is mostly records, which the picture and the trails hold for 1.5 to 2 s. So the survivors' space should hold 2 s of all a node's logs, and two collections should be over 2 s apart.
A report allocates 2.7 kB over the cluster, without screens. For a national node at the peak with a site lost, that comes to about 350 MB and a young generation of 2 GB. This is computed, and was not run.
