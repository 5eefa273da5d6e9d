# The national service's worst seconds

**The problem.** `testing/benchmarks/cluster/national` refused 2 to 9% from second 30 on, and far more before it. Its screens waited 2 to 4 s. The aims are 0.1% from the first second, and 750 ms in the worst 10 s.
**Both are still missed:** the last two runs refused 9.0 and 5.6% from the first second, where the first refused 11.7, and all three had about 3 s.

All runs are at full size, on a 32-core AMD EPYC virtual machine, with the yardstick's `--row 1 --spans ...`. A temporary build logged each half second's slowest write, step, commit and round of the views.
All but two runs were under async-profiler. In ten of the eighteen, the host withheld from 29 to some 300 CPU seconds, so only their counts and shares mean much. Sixteen lost and doubled nothing, and the other two's summaries were cut off.

## Where the time goes

*Before* is eaf6469e with seed 9102. *After* is seed 9303, with the changes below and that day's new gateway and wider rehearsal. Each is one profiled run, and the host withheld 6 and 2 s.
The limit is [0.66 µs and 33 ms](where-the-time-goes.md#against-the-limit) for a report. From second 30 on it took 23 µs in both, or 35 times that, and the worst 10 s took 90 times the least latency.

Latencies are the median and the 99th percentile, in ms. The cores' shares are of all 24, and the rest is idle. From second 82 to 100, 33 of the idle points are the lost site's.

| before | seconds | saved, thousands a second | refused, % | stream | screen | cores, %: computing; sending; disk calls; idle with a disk awaited | p99 of the middle shard; the last but one; the last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 0 to 10 | 420 | 26.6 | 383; 2,367 | 695; 2,975 | 80; 6; 1; 1 | 2,191; 2,687; 2,799 |
| Its wake | 10 to 40 | 466 | 23.4 | 172; 1,687 | 279; 1,671 | 62; 5; 1; 7 | 1,303; 2,047; 2,575 |
| Calm | 40 to 50 | 540 | 0.0 | 88; 309 | 165; 419 | 44; 6; 1; 5 | 295; 345; 407 |
| Feeds silent | 50 to 80 | 326 | 0.0 | 86; 759 | 162; 807 | 31; 5; 1; 23 | 659; 935; 1,095 |
| Flush | 80 to 82 | 1,363 | 1.4 | 183; 1,431 | 309; 2,799 | 63; 8; 1; 2 | 907; 2,943; 3,055 |
| Flush, site lost | 82 to 90 | 925 | 34.2 | 527; 2,751 | 711; 2,895 | 53; 4; 0; 0 | 2,191; 11,071; 16,895 |
| Two sites | 90 to 100 | 606 | 1.0 | 116; 563 | 247; 703 | 41; 4; 1; 1 | 361; 647; 1,207 |
| Its return | 100 to 120 | 621 | 0.0 | 141; 871 | 281; 1,071 | 65; 6; 1; 8 | 703; 827; 1,943 |
| Warming up | 120 to 140 | 588 | 0.0 | 186; 839 | 287; 991 | 53; 5; 1; 27 | 663; 839; 2,671 |

| after | seconds | saved | refused | stream | screen | cores | shards |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 0 to 10 | 446 | 21.0 | 367; 2,095 | 687; 2,591 | 77; 5; 1; 1 | 1,679; 2,367; 2,399 |
| Its wake | 10 to 30 | 565 | 8.7 | 135; 1,011 | 226; 1,223 | 62; 6; 1; 5 | 771; 1,415; 1,455 |
| Calm | 30 to 50 | 595 | 0.0 | 107; 739 | 185; 835 | 41; 6; 1; 17 | 723; 815; 827 |
| Feeds silent | 50 to 80 | 314 | 0.0 | 81; 303 | 150; 403 | 31; 6; 1; 15 | 303; 351; 433 |
| Flush | 80 to 82 | 1,431 | 1.1 | 263; 2,511 | 405; 3,055 | 63; 7; 1; 2 | 1,439; 2,959; 2,975 |
| Flush, site lost | 82 to 90 | 823 | 44.3 | 539; 2,799 | 703; 2,831 | 55; 5; 0; 0 | 2,063; 3,151; 15,359 |
| Two sites | 90 to 100 | 613 | 1.4 | 113; 607 | 236; 759 | 40; 4; 1; 1 | 385; 703; 827 |
| Its return | 100 to 120 | 621 | 0.0 | 158; 723 | 289; 859 | 65; 6; 1; 11 | 663; 819; 975 |
| Warming up | 120 to 140 | 603 | 0.0 | 117; 727 | 211; 999 | 59; 6; 1; 14 | 367; 1,271; 1,623 |

The same seed with no profiler refused 12.1% of the cold start, 2.2% of its wake, 29.2% with the site lost, and 2.2% of the last 20 s. The returned nodes served after 19 and 21 s, and were warm after 30.

| µs for a saved report: before → after | cold start | its wake | calm | flush | site lost | warming up |
| --- | --- | --- | --- | --- | --- | --- |
| Tracker | 12.2 → 11.6 | 8.4 → 7.5 | 5.9 → 5.5 | 4.2 → 4.4 | 4.7 → 5.5 | 6.0 → 6.4 |
| Zones and alerts | 4.7 → 3.9 | **7.2 → 3.4** | 2.8 → 2.1 | 2.0 → 1.9 | 2.4 → 2.7 | 2.5 → 2.6 |
| Compilers | 13.9 → 11.0 | 3.4 → 3.5 | 1.7 → 1.1 | 0.4 → 0.5 | 1.2 → 1.2 | 4.4 → 5.1 |
| Views | 3.4 → 3.4 | 3.5 → 3.8 | 2.7 → 2.8 | 1.3 → 1.0 | 1.3 → 1.3 | 2.1 → 2.2 |
| HTTP | 2.5 → 2.3 | 1.9 → 1.7 | 1.9 → 1.7 | 0.9 → 0.8 | 0.8 → 1.0 | 1.5 → 1.6 |
| Logs, links, disk | 2.8 → 2.7 | 2.2 → 2.0 | 2.5 → 2.0 | 1.1 → 0.9 | 0.7 → 0.8 | 1.8 → 2.0 |
| Collector | 1.8 → 1.9 | 1.7 → 1.6 | 0.5 → 0.4 | 0.3 → 0.2 | 0.7 → 1.3 | 0.8 → 1.0 |
| **All, with the smaller stages** | **50 → 45** | **35 → 29** | **23 → 19** | **13 → 12** | **15 → 18** | **24 → 26** |

### Why the last were last

- **After the cold start, the twelve workers' threads are the limit,** with a third of the cores idle. The tracker and the zones both run there, and took 15.6 µs, or 0.8 of a core for a worker's 50,000 a second.
- **With no fault, all shards are late together, and the cores await the disk.** Six nodes share one. That is the stall near second 45, as far as it was seen here: it had a p99 of up to 1 s, and refused next to nothing. The 2.5 s with 8% refused that 0.14.0 had did not come again on a quiet host. On a busy one, seconds 36 to 39 refused 10 to 13%, while the disk took over 800 MB a second.
- **With the site lost, the survivors use 14 to 14.5 of their 16 cores,** and nearly all workers are 80 to 100% busy. In one of the two runs that were looked at, the heirs were uneven: one node had four workers and another two.
  In four of six runs with twelve shards, the last shard saved only 1 to 3% of the reports, where its share is 8. Why it refuses so much more than the others is not traced.

## What changed

| change | what showed it | what it gained |
| --- | --- | --- |
| A track that ends in doubt is compared with a flat array of the others (`Lineup`) | [The bug](bugs/ended-doubles-prolong-an-overload.md) | In seconds 10 to 30, that search fell from 10% of all CPU to under 2%. With the next row, the zones took 3.8 and 4.6 µs there, against 8.6, in three runs on busy hosts. |
| Contacts are fetched 64 at a time, and a worker's rows are found by hash | Cache misses were the top of the zones' profile | `zones.ZoneCost 1`: 2.5, 2.7 and 2.6 µs an update, against 3.2, 3.2 and 3.0, with the same digest of alerts. The two were not timed apart, and the hash was improved afterwards. **In the flush no gain shows.** |
| Each replica has its own moment for checkpoints | [The bug](bugs/pause-as-checkpoints-come-together.md) | The most in 2 s fell from 1,987 MB to between 516 and 790. **The slowest write did not surely fall:** 445 ms before, and 236 to 616 after. |
| A tile's tracks are looked at once for all views when a cell moves | [The bug](bugs/views-stall-when-cells-move.md) | Nothing with twelve shards. With eighteen, the worst 10 s p99 to a screen fell from 1,263 and 863 ms to 543 and 507. |

## What failed

- **More shards,** to use the idle cores. With three to a node, a calm report took 28 to 30 µs, against 22 to 23, and as much was refused. Four were worse again. Screens then waited up to 10 s, which is how the last bug above was found.
  All these ran on busy hosts and before that fix, so three deserve another trial.
- **A flat array that is built anew in each step** still took 2.5% of the CPU of a small overload. It is now kept up with each update.
- **A first hash of the rows' keys** left long chains in `HashMap`, which took 2.7% there.
- **A hash map for the standbys' rows too.** They take 2 to 3% in an overload. But a snapshot lists its rows in order, and sorting 100,000 would stop the replica each time. It was taken out.
- **Checkpoints at each turn, whatever else was due,** added to those of a log that already writes them by its bytes.

## Packets, calls and bytes

These are for a thousand saved reports, over all nodes, in the last run. Packets and their bytes are all of loopback's, so they include the load and the screens, and count twice what is relayed between sites.

| | calm, 606,000 a second | site lost, 994,000 |
| --- | --- | --- |
| The kernel's share of the nodes' CPU, % | 15 | 6 |
| Calls that read; that write | 18; 57 | 4; 14 |
| Writes to logs, each with an fsync | 3.6 | 0.5 |
| Packets; their kB | 141; 916 | 45; 628 |
| kB of records, counted once | 69 | 61 |
| kB written to the disk; of that, checkpoints | 686; 240 | 311; 69 |

So a report costs under a tenth of a call, and the kernel's work follows records and frames, and falls as they grow. But these packets average 6.5 kB. A network that cuts them to 1,500 bytes, with no offloading, would handle over four times as many.
That would fit the quarter that the kernel took on separate machines with a tunnel. It was not measured there.

## What stands in the way

- **The lost site.** Sixteen cores have 11.4 µs for each of 1,400,000 reports a second. A warm report takes 12 with all six nodes, and 15 to 18 while four workers are new. No stage but the tracker is over a sixth of that, and halving the zones and the views would save 2 µs.
  Snapshots for moved screens were under 1%, and [thin standbys](what-standbys-cost.md#thin-standbys-were-not-built) would save under 3%. So there is no large waste left to remove: the service needs a third more cores, or a cheaper tracker.
- **The cold start** has 40 µs for each report, and takes 45, of which the compilers have 11 and the tracker, with every track new, 12.
- **750 ms.** An election alone takes 0.6 s, and a young collection up to 0.19.
- **The shared disk** takes 420 MB a second when calm, a third of it checkpoints. Nodes with a disk each would not share that queue.
