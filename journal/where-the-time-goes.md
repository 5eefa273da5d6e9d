# Where the time goes

[The kill, the return and the cold start](kill-and-return.md) have tables of their own. The last section has [the storm on 0.14.0](#the-storm-on-0140). The others are of 0.13.0 (a9e9cc9a) at full size, with seed 1, on a 32-core AMD EPYC virtual machine that ran nothing else. All nodes were processes on it.
These commands print the tables again, in five minutes each. Rows of small stages are added up here.

```sh
testing/benchmarks/cluster/timetable.py storm
testing/benchmarks/cluster/timetable.py national
```

Each runs [the yardstick's part](../docs/testing.md#the-yardstick) twice. The first run gives latencies, and the kernel's counts of cores and threads. The second, under
async-profiler, gives only the shares that divide that CPU, to within 2 s of a phase's edges. So a table is of one run, and the worst seconds vary severalfold between runs.

**When it is late, the cluster is computing.** Sending takes at most 16% of the cores, and disks 2%. When it is calm, a report mostly waits for its worker's beat of 25 ms.

## Against the limit

| the storm | measured | the limit | times |
| --- | --- | --- | --- |
| CPU for a report: calm; flush; flush with a node killed | 20; 15; 19 µs | 0.92 µs | 22; 16; 21 |
| The typical report, calm | 27 ms | 0.3 ms | 90 |
| The worst 10 s p99 | 2,159 ms; in two more runs 907 and, profiled, 3,759 | about 3 ms | 700 |

- The limit of CPU is the sum of [the stages' floors](figures-of-0.13.0.md#where-the-cpu-goes), 0.66 µs, and 0.13 each to read and write JSON. Those are prototypes on another
  EPYC that leave out most of the tracker's rules, and all screens. So it is a bound, and no target.
- The least latency is one fsync (0.25 ms) and two round trips over loopback (0.02 ms each), which the script measures. Between sites it is 30 ms more.
- For the slowest reports, add the largest packet, 2,575 reports, at the floor: 2.4 ms. A killed node closes its connections, so noticing that need take no time.

## The storm: three nodes that share six cores

The nodes were ready after 10.1, 10.1 and 10.2 s, so the start has no tail. The killed one was ready 6.7 s after its restart.
Latencies are the median and the 99th percentile, in ms from the first send. A request is acknowledged only when its slowest shard has answered.

| phase | seconds | saved a second | refused, % | cores: used; floor | acknowledged | on the stream |
| --- | --- | --- | --- | --- | --- | --- |
| Cold start | 0 to 10 | 142,892 | 0.0 | 5.1; 0.13 | 107; 739 | 69; 683 |
| Calm | 10 to 20 | 154,843 | 0.0 | 3.1; 0.14 | 27; 57 | 27; 56 |
| Feeds silent | 20 to 60 | 106,571 | 0.0 | 2.4; 0.10 | 25; 48 | 25; 50 |
| Flush | 60 to 63 | 324,222 | 0.0 | 4.9; 0.30 | 50; 253 | 49; 234 |
| Flush, one killed | 63 to 70 | 310,214 | 7.3 | 5.9; 0.29 | 747; 4,047 | 235; 2,143 |
| Two nodes | 70 to 75 | 156,113 | 1.1 | 3.8; 0.14 | 35; 695 | 35; 347 |
| Its return | 75 to 90 | 155,294 | 0.0 | 5.4; 0.14 | 37; 263 | 36; 255 |
| Calm again | 90 to 100 | 157,096 | 0.0 | 3.6; 0.14 | 28; 445 | 28; 327 |

The flush has about 327,000 timely reports a second. Older ones are sent too, and refused as late.

| % of the six cores | computing | sending | disk calls | idle, awaiting the disk | idle |
| --- | --- | --- | --- | --- | --- |
| Cold start | 76 | 9 | 1 | 1 | 14 |
| Calm | 45 | 6 | 1 | 1 | 46 |
| Feeds silent | 31 | 6 | 2 | 1 | 59 |
| Flush | 64 | 15 | 2 | 1 | 17 |
| Flush, one killed | 80 | 16 | 2 | 0 | 2 |
| Two nodes | 50 | 11 | 2 | 1 | 36 |
| Its return | 79 | 9 | 2 | 1 | 9 |
| Calm again | 48 | 9 | 2 | 1 | 39 |

Sending is CPU in sockets and TLS. The host stole 0.1 s in all. Of six shards, the one at 90% is the last:

| phase | p99 of the middle shard; the last | which | its reports, % | its worker, %: runs; awaits a core; sleeps | its node's pauses, % | the longest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Cold start | 539; 763 | 1 on node 1 | 23 | 40; 26; 34 | 2.9 | 53 |
| Calm | 53; 73 | 4 on node 3 | 17 | 23; 8; 69 | 0.8 | 31 |
| Feeds silent | 45; 57 | 4 on node 3 | 17 | 18; 5; 76 | 0.3 | 27 |
| Flush | 201; 843 | 1 on node 1 | 20 | 29; 15; 56 | 1.1 | 33 |
| Flush, one killed | 915; 3,215 | 2 on node 2 | 15 | 33; 40; 27 | 4.5 | 58 |
| Two nodes | 217; 695 | 0 on node 2 | 15 | 31; 13; 56 | 2.2 | 50 |
| Its return | 253; 287 | 4 on node 3 | 17 | 22; 26; 52 | 1.3 | 62 |
| Calm again | 82; 461 | 0 on node 2 | 16 | 18; 8; 73 | 1.1 | 37 |

| µs for a saved report | cold start | calm | feeds silent | flush | one killed | two nodes | its return | calm again |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tracker | 10.8 | 5.0 | 6.1 | 5.1 | 6.6 | 8.4 | 7.1 | 6.9 |
| Compilers | 13.2 | 5.5 | 3.4 | 2.2 | 2.2 | 2.4 | 10.7 | 3.0 |
| HTTP | 2.9 | 1.6 | 1.9 | 1.7 | 1.9 | 2.4 | 2.2 | 1.8 |
| Logs and links | 1.7 | 1.4 | 2.6 | 1.3 | 1.1 | 1.9 | 2.1 | 2.3 |
| Timers, gossip, and all that fits no other | 1.1 | 1.4 | 1.2 | 0.3 | 0.8 | 0.7 | 2.8 | 1.5 |
| Collector | 1.2 | 1.1 | 0.7 | 0.4 | 0.9 | 0.8 | 0.8 | 0.9 |
| The rest of shards' threads | 0.7 | 0.7 | 1.2 | 0.6 | 0.6 | 1.1 | 0.8 | 0.9 |
| Stream | 0.5 | 0.5 | 0.8 | 0.6 | 0.9 | 1.1 | 0.7 | 0.9 |
| Disk | 0.4 | 0.4 | 1.0 | 0.4 | 0.3 | 0.7 | 1.6 | 0.9 |
| History, RocksDB | 0.5 | 0.4 | 0.5 | 0.3 | 0.8 | 1.2 | 1.7 | 0.6 |
| Parsing, routing, admission | 1.4 | 1.0 | 1.4 | 1.3 | 1.5 | 1.8 | 1.5 | 1.5 |
| Table, saved ids, checkpoints | 1.0 | 0.7 | 0.9 | 0.4 | 0.7 | 0.8 | 1.5 | 0.9 |
| Encoding, alerts | 0.4 | 0.4 | 0.6 | 0.4 | 0.5 | 0.8 | 0.7 | 0.6 |
| **All** | **35.8** | **20.1** | **22.1** | **15.0** | **19.0** | **24.2** | **34.6** | **22.6** |

### Why the last were last

- **At the cold start and the return, all shards are late together.** Compilers take a third of the CPU, and the last worker waits for a core a quarter of the time.
- **After the kill, the cores are full.** The last shard had no more reports than others, but waited for a core longer than it ran. In this run, 3,187 attempts got no answer and were sent again.
- **Before the kill,** the last shard was the killed node's, so that tail probably belongs to the fault: reports that it held had to be sent again.
- **Calm again, one shard had 461 ms with cores to spare.** No pause was over 37 ms. This is not traced; a worker's move back to the returned node would fit.

## The national service: six nodes of four cores

The nodes were ready after 8.9 to 9.2 s. The worst 10 s p99 to a screen was 2,671 ms, against a limit of about 33. A report took 25.9 µs from second 35 on, against 0.66.

| phase | seconds | saved a second | refused, % | cores: used; floor | acknowledged | on the stream | on a screen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 0 to 10 | 364,578 | 36.2 | 21.4; 0.24 | 1,751; 3,727 | 735; 2,479 | 571; 2,687 |
| Calm | 10 to 20 | 475,974 | 23.2 | 19.6; 0.31 | 465; 1,583 | 184; 1,175 | 343; 1,359 |
| Feeds silent | 20 to 60 | 424,122 | 0.5 | 13.1; 0.28 | 84; 527 | 83; 329 | 125; 437 |
| Flush | 60 to 62 | 1,175,430 | 4.6 | 19.9; 0.78 | 331; 10,879 | 186; 1,831 | 248; 2,735 |
| Flush, site lost | 62 to 70 | 604,859 | 55.0 | 14.8; 0.40 | 1,439; 10,751 | 559; 2,095 | 811; 2,511 |
| Two sites | 70 to 85 | 599,284 | 4.1 | 12.4; 0.40 | 217; 1,359 | 129; 767 | 293; 975 |

| % of the 24 cores | computing | sending | disk calls | idle, awaiting the disk | idle |
| --- | --- | --- | --- | --- | --- |
| Cold start | 82 | 6 | 1 | 0 | 10 |
| Calm | 75 | 6 | 1 | 1 | 17 |
| Feeds silent | 47 | 7 | 1 | 2 | 42 |
| Flush | 73 | 9 | 1 | 1 | 15 |
| Flush, site lost | 57 | 4 | 0 | 0 | 37 |
| Two sites | 47 | 4 | 1 | 1 | 47 |

From second 62, 33 of the idle points are the lost site's cores. The host stole 3.8 s.

| phase | p99 of the middle shard; the last | which | its reports, % | its worker, %: runs; awaits a core; sleeps | its node's pauses, % | the longest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Cold start | 1,991; 2,815 | 0 on node 1 | 8 | 59; 23; 18 | 8.2 | 76 |
| Calm | 923; 1,439 | 4 on node 3 | 8 | 68; 17; 15 | 6.2 | 66 |
| Feeds silent | 226; 555 | 0 on node 1 | 7 | 43; 7; 50 | 2.7 | 61 |
| Flush | 1,007; 10,623 | 6 on node 4 | 9 | 73; 14; 12 | 5.2 | 51 |
| Flush, site lost | 2,031; 17,279 | 1 on node 6 | 1 | 39; 26; 34 | 5.7 | 68 |
| Two sites | 635; 1,319 | 8 on node 5 | 9 | 46; 11; 43 | 6.8 | 297 |

| µs for a saved report | cold start | calm | feeds silent | flush | site lost | two sites |
| --- | --- | --- | --- | --- | --- | --- |
| Tracker | 17.8 | 11.7 | 8.7 | 6.0 | 8.5 | 7.6 |
| Views | 4.2 | 5.6 | 4.8 | 2.8 | 2.8 | 2.8 |
| Collector | 7.8 | 5.2 | 3.0 | 1.9 | 3.5 | 3.0 |
| Compilers | 14.7 | 7.9 | 2.3 | 0.8 | 2.8 | 1.3 |
| HTTP, with the screens' sockets | 3.3 | 2.2 | 2.9 | 1.4 | 1.3 | 1.1 |
| Logs, links, disk | 3.4 | 2.5 | 3.0 | 1.2 | 1.2 | 1.2 |
| Table, saved ids, checkpoints | 2.5 | 2.1 | 1.6 | 0.7 | 1.1 | 1.1 |
| History, RocksDB | 1.0 | 1.0 | 1.0 | 0.5 | 0.9 | 0.6 |
| Parsing, routing, admission | 1.2 | 0.8 | 0.8 | 0.6 | 1.2 | 0.7 |
| The rest | 2.8 | 2.2 | 2.7 | 1.1 | 1.2 | 1.2 |
| **All** | **58.6** | **41.2** | **30.9** | **17.0** | **24.5** | **20.6** |

The surviving cores are over nine tenths busy after the loss, and save under half of the flush. **Two shards had a p99 of 11 and 17 s,** which the p99 of all reports hides.
The first was on the lost site. The second had only 1% of what was saved, where a twelfth is its share. Why they took so long is not traced.

## What follows

The machines were busy, so each must have less to do: first the tracker, then the compilers in the worst seconds, and at national size the views and the collector.
No stage but the tracker is over a sixth of a flush. Disks and bandwidth are no limit here.

## The storm on 0.14.0

This is `timetable.py storm --seed 1401` at 2ce4349d, on the same kind of machine, while a `rate` ran on other cores. The seed differs from the one above.
Its worst 10 s p99 was 347 ms, and 355 under the profiler. An fsync took 0.22 ms. The killed node was ready 2.2 s after its restart, but the three new nodes took 16 to 17 s, where 0.13.0's took 10.
That slower founding is not traced.

| phase | saved a second | cores: used; floor | acknowledged | on the stream | % of the cores: computing; sending; disk calls; idle |
| --- | --- | --- | --- | --- | --- |
| Cold start | 143,564 | 3.9; 0.13 | 49; 190 | 42; 171 | 56; 7; 2; 35 |
| Calm | 148,218 | 2.4; 0.14 | 27; 62 | 27; 61 | 31; 7; 2; 60 |
| Feeds silent | 94,698 | 1.9; 0.09 | 25; 57 | 24; 52 | 24; 6; 2; 67 |
| Flush | 355,598 | 3.4; 0.33 | 35; 95 | 34; 163 | 44; 11; 1; 43 |
| Flush, one killed | 349,637 | 3.3; 0.32 | 52; 349 | 53; 305 | 44; 10; 1; 45 |
| Two nodes | 152,922 | 2.1; 0.14 | 29; 87 | 29; 84 | 29; 6; 1; 63 |
| Its return | 152,049 | 4.4; 0.14 | 39; 203 | 39; 167 | 65; 6; 2; 27 |
| Calm again | 152,931 | 2.6; 0.14 | 43; 140 | 42; 113 | 35; 7; 1; 56 |

No phase refused as much as 0.05%.

| phase | p99 of the middle shard; the last | its reports, % | its worker, %: runs; awaits a core; sleeps | its node's pauses, % | the longest, ms |
| --- | --- | --- | --- | --- | --- |
| Cold start | 155; 201 | 24 | 31; 11; 57 | 1.2 | 38 |
| Calm | 49; 68 | 24 | 20; 6; 74 | 0.5 | 29 |
| Feeds silent | 47; 57 | 23 | 15; 5; 80 | 0.3 | 26 |
| Flush | 158; 204 | 19 | 18; 5; 78 | 1.0 | 29 |
| Flush, one killed | 132; 397 | 25 | 39; 5; 56 | 1.7 | 33 |
| Two nodes | 80; 92 | 16 | 16; 6; 78 | 1.3 | 35 |
| Its return | 147; 254 | 20 | 15; 17; 68 | 1.9 | 68 |
| Calm again | 99; 158 | 13 | 13; 4; 82 | 0.5 | 48 |

| µs for a saved report | cold start | calm | feeds silent | flush | one killed | two nodes | its return | calm again |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tracker | 9.0 | 5.6 | 6.6 | 3.6 | 3.4 | 4.9 | 5.4 | 5.7 |
| Compilers | 7.5 | 2.1 | 1.7 | 0.9 | 1.1 | 1.4 | 9.8 | 2.2 |
| HTTP | 1.8 | 1.8 | 2.3 | 1.3 | 1.2 | 1.5 | 2.0 | 1.8 |
| Logs and links | 1.8 | 1.8 | 2.9 | 0.8 | 0.4 | 0.8 | 1.4 | 1.2 |
| Timers, gossip, and all that fits no other | 1.4 | 0.3 | 0.4 | 0.3 | 0.4 | 0.2 | 1.7 | 1.0 |
| Collector | 0.6 | 0.3 | 0.3 | 0.2 | 0.3 | 0.4 | 0.8 | 0.7 |
| The rest of shards' threads | 0.8 | 0.9 | 1.5 | 0.4 | 0.3 | 0.7 | 0.8 | 0.8 |
| Stream | 0.6 | 0.6 | 0.8 | 0.3 | 0.4 | 0.6 | 0.5 | 0.7 |
| Disk | 0.8 | 0.7 | 1.3 | 0.3 | 0.1 | 0.4 | 0.9 | 0.5 |
| History, RocksDB | 0.6 | 0.3 | 0.5 | 0.1 | 0.4 | 1.0 | 2.6 | 0.6 |
| Parsing, routing, admission | 1.1 | 1.0 | 1.2 | 0.8 | 0.9 | 1.1 | 1.1 | 1.2 |
| Table, saved ids, checkpoints | 0.5 | 0.5 | 0.4 | 0.1 | 0.1 | 0.5 | 1.0 | 0.4 |
| Encoding, alerts | 0.4 | 0.5 | 0.5 | 0.2 | 0.3 | 0.4 | 0.5 | 0.5 |
| **All** | **26.9** | **16.3** | **20.6** | **9.5** | **9.4** | **14.0** | **28.6** | **17.1** |

- **The cores are no longer full.** After the kill, 45% of their time is idle, where 2% was, and a report costs half of what it did. That is still ten times the floor.
- **In calm, the tracker is no cheaper:** 5.6 µs against 5.0, on another seed. What calm gained is mostly the compilers' time, which the precompiled build saves.
- **The return is now the dearest phase.** The restarted node compiles about as much as it did before there was a precompiled build. Why it gains less than a new cluster is not traced.
- **A calm report still waits 27 ms,** for the beat.

The national service has [tables of its own](national-worst-seconds.md) for 0.15.0.
