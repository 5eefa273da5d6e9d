# Figures of version 0.5.0

These were the manual's figures at e829535. The rows for a used cluster under Overload are void: each run reused its sensors' names at a new place, and the
tracker kept their old sites.

## Performance

The main figure is the 99th percentile from a report's first send until a client sees it applied. The second is observations for each CPU
second, summed over all nodes. All runs have fsync on and mutual TLS between nodes, store their observations, and are judged by the checker.
A run *counts* only if it keeps every promise and refuses under 1% of timely reports.

Unless another is named, the machine is a 32-core AMD EPYC virtual machine that ran only benchmarks. Its speed varies from hour to hour.
Benchmarks has the parts, Scale larger clusters, and Tracking the picture's quality.

### The whole brief on three nodes of two cores

A storm of 60,000 objects with 200 officers, on a new cluster. One node is killed as the flush begins. Another cluster ran beside it, on other cores.

```sh
taskset -c 20-31 ./harbor-watch faults whole-brief --seed 9301
```

| seed | timely reports unsaved | worst 10 s p99, ms | officers' worst 10 s p99: local, whole coast | cores | counts |
| --- | --- | --- | --- | --- | --- |
| 9301, on a host that was short of CPU | **0.54%** | 699 | 871, 995 | 2.3 | yes |
| 9302 | none | 387 | 575, 675 | 2.0 | yes |
| 9303 | none | 257 | 363, 591 | 2.1 | yes |
| the aim | 0.1% | 750 | | | |

The margin is thin: a flush of over 400,000 a second fills a survivor's two cores, and took 839 ms on an earlier build.

### Against Kafka Streams

Both run in turn on 16 cores, at about 410,000 a second, and are measured in their first minute. The peer is Kafka 4.4 with `exactly_once_v2`, three replicas,
fsync and a standby, running this project's tracker on columnar batches. It keeps no history.

```sh
testing/kafka-peer/compare --cores 0-15 --systems harbor,kafka --warm-up 35 --steady 15 --fault 0 --rounds 1 --seed 9901
```

| seeds 9901 to 9903 | Harbor Watch | Kafka Streams | ratio | the aim |
| --- | --- | --- | --- | --- |
| p50, ms | 49, 49, 49 | 421, 329, 437 | | |
| p99, ms | 89, 87, 86 | 915, 683, 915 | an eighth to a tenth | a fifth |
| observations a CPU second | 157,200, 157,700, 156,400 | 57,300, 61,300, 55,000 | **2.6 to 2.8** | 3.5 |
| largest process, GiB | 2.1, 2.2, 2.2 | 2.0, 2.0, 2.1 | | |

Neither left a timely report unsaved or broke a promise. This command does not score the picture, so it cannot show that a run counts.
[The journal](kafka-peer.md) has the peer's tuning and what it is spared.

### The highest rate

Three virtual machines of 8 cores, with the checkers on others, in one run each. The coasts of 60,000 objects start 5 s apart, and the p99 is from second 40:
`harbor-watch check --coasts N --rate 375000 --stagger 5 --seconds 80 --warm-up 40 --scrutiny stream --no-score --read-back 0 --checkers ...`.

| offered a second | unsaved | p99, ms | cores |
| --- | --- | --- | --- |
| 1,910,000, with `tick_ms: 12` on a build that doubled it to about today's tick | 0.3% | 140 to 155 | 13.4 |
| 2,300,000 | 0.8% | 289 to 779 | 15.7 |
| the aim: 3,000,000 | | 250 | |

While coasts are being added, p99 is often 1 to 3 s. In the second run, one checker that was itself short of CPU saw the 3 s promise broken then. A run at 2,670,000 left 26% unsaved, and broke it too.

### Other figures

| figure | measured | the aim | method |
| --- | --- | --- | --- |
| To an officer's screen, p99: a local view; the whole coast | 105 to 116 ms; 309 to 313 | 150; 500 | three runs of `check --rate 400000 --officers 200` on 20 cores, from second 28; a browser's drawing comes on top |
| The update stream in those runs, p99 | 89 to 95 ms | | |
| A storm of twice Tessaly's size in JSON, p99 | 167 to 200 ms | 250 | three runs of `check --scenario tessaly-storm --objects 120000 --format json`, with 5 shards a node where the default is 4 |
| Observations a CPU second over a cluster's start and a two-minute storm in JSON | **47,700 to 54,000** | 100,000 | three runs of `check --scenario tessaly-storm --format json --seconds 120 --scrutiny stream --no-score` |
| The worst second's p99 in a new cluster's first 10 s at 400,000 a second | **220 to 531 ms**, with nothing refused | twice the warm 94 to 120 | three runs of `check --rate 400000` |
| Log bytes an observation, with the observation | 40; 47 in a storm | 50 | `tessaly`, `tessaly-storm` |
| An idle cluster of three | 0.27 cores, and 2 GiB a node | | |

### Overload

Overload is refused explicitly, by whole areas, and a flood or a costly sensor delays only its own sender. But **far past capacity, a cluster saves much less than its best rate**.
Below, three nodes share four cores, and can carry at least 250,000 a second once warm. Each figure is one run of
`harbor-watch check --scrutiny stream --no-score --objects 20000 --coasts N`, for 35 to 60 s.

| cluster | offered, thousands a second | saved | p99 from second 10, s |
| --- | --- | --- | --- |
| new for each run | 272, 411, 810 | 144, 116, 105; in the last 15 s, 253, 225, 129 | 1.4, 1.4, **3.1** |
| one, given new coasts three times | 269, 949, 1,491 | 76, 56, 47 | 1.4, **6.5**, **9.1** |

Three nodes on one core break the 3 s promise in a flood's first 5 s, and keep it afterwards.

### Not measured on this version

Long runs, the update stream with 200 officers on separate machines, a frozen node at the peak, and the times to restart and rebuild a node. [The journal](figures-to-0.4.0.md) has earlier versions' figures.

## Scale

All figures are from the checker, first send to seen, in single runs unless a count is given. Testing explains its options.

### More machines

The nodes are AMD EPYC virtual machines of 4 cores in three zones, 2 ms apart, with TLS everywhere and default settings. Their network takes a further
part of a core, and their speeds differ by a factor of 2 or more. Each coast has a checker of 6 cores, and the largest coast has six times the reports of the smallest.
There is one object for every four reports a second, and 120,000 on a coast at most. On checker K:

```sh
harbor-watch check --url ... --token-file admin.token --ca ca.pem --coasts 18 --objects N --rate R --seconds 115 --warm-up 75 \
    --scrutiny stream --read-back 0 --checkers HOST:PORT,... --part K
```

Each cluster was new, and met its full load at once. The p99 is from the second half of the run: the middle coast's, and the range.

| nodes | offered a second | for each node | p99, ms | CPU a node, cores | unsaved, of the whole run | all saved from second | shown twice for over 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 1,000,000 | 167,000 | 406 (341 to 563) | 1.9 | 3.7% | 20 | 0 |
| 16 | 4,000,000 | 250,000 | 1,175 (1,019 to 1,455) | 2.3 | 34% | never; 3,300,000 in the end | **18** |
| 48 | 4,000,000 | 83,000 | 220 (141 to 355) | 1.2 | 1.5% | 15 | 0 |
| 48 | 8,000,000 | 167,000 | 1,111 (831 to **10,047**) | 2.0 | 7.5% | 45 | **38** |

No saved observation was lost or applied twice in any run. The last run broke the 3 s promise on 9 of 18 coasts; the checkers' share of that delay is not known.

**Limit: a new cluster cannot take such a load at once.** Its code is cold and every object is new, so p99 is seconds at first. Start the feeds a few at a time.

**Limit: gathering takes time.** From twelve nodes up, busy regions are gathered into ranges once, which raises p99 to about 0.6 s for 20 s.

`copies: 3` saves about a quarter of the CPU of the default five ([measured](placement.md#figures-before-the-cheaper-data-path) on an earlier build).

### Faults and growth

| event | cluster and load | what happened |
| --- | --- | --- |
| A zone of three is killed | 24 nodes, 2,000,000 a second | The coasts' worst 10 s had a p99 of 0.3 to 2.7 s. |
| A node's link gets 50 ms of delay and 2% loss | 3 nodes of 8 cores, 407,000 | Its workers left in about 2 s. p99 was 0.45 s for 3 s, and then 68 ms, against 62. |
| A node's disk is held to 20 operations a second | the same | Its workers left in 0.9 s. p99 was 0.8 s for a second, and under 1.5 times normal from the third. |

A node that is only short of CPU keeps its workers, and gets fewer cells. That, and doubling the nodes, were [last measured](placement.md#figures-before-the-cheaper-data-path) on an earlier build.

### Hot cells

Three nodes of 4 cores and a checker, each on its own machine, at 400,000 a second with half of it in one 10 km square. Two runs of
`harbor-watch check --scenario NAME --rate 400000 --scrutiny stream --seconds 85`:

| scenario | p99 after second 20 | objects shown twice for over 10 s |
| --- | --- | --- |
| `hot-spot-moves` | 199 and 269 ms | none |
| `hot-spot-jumps`, by 400 km every 30 s | 222 and 259 ms | 0 and 5 |

### Gossip

A node sends 48 messages of gossip a second among 50 nodes, and 50 among 500. They come to 32 and 124 KB, and take 0.3 and 1.2 ms of CPU without the network's
(`testing/benchmarks/run gossip.GossipCost`). Each node also keeps three connections to every other, with a ping a second on idle ones.

### Operations under load

`testing/benchmarks/operations CASE` moves cells, restarts each node or doubles a local cluster, while the checker watches.

## Benchmarks of the parts

Performance and scale measure whole clusters. All figures here are from a 32-core AMD EPYC virtual machine.
Except under Views and Requests it had much other work, so a quiet one does better.

### Views

Three nodes and the clients share 20 cores, under a steady 400,000 observations a second from 60,000 objects. Of 200 officers, nine in ten
watch a box of 10 km and the tenth watches all.

```sh
./harbor-watch cluster --nodes 3 --data coast --base-port 8400 &
./harbor-watch check --data coast --rate 400000 --officers 200 --seconds 50 --warm-up 25 --scrutiny stream --no-score
```

A local view takes 0.14 MB a second and a whole coast 2.6 MB. Making them takes 0.56 to 0.58 cores over all nodes. Performance has the waits.

### The log

Six logs on three servers in one process, with TLS and fsync, and machines that do nothing. CPU is the sum over the three
servers, and each range covers three runs. In nodes, an append costs about 1 ms, and 7 µs for each kB.

| `testing/benchmarks/run log.LogBenchmark …` | load | cores | median commit on the leader | on a follower |
| --- | --- | --- | --- | --- |
| `40 45000 12 8` | 11 MB/s in 240 appends a second | 0.41 to 0.47 | 2.1 to 2.3 ms | 2.1 to 2.2 ms |

### Requests and records

Nanoseconds of one thread's CPU for an observation, with a node's JVM options, in three runs. On real nodes the caches are colder:
[the journal](bytes-path.md) has a profile of them.

| `testing/benchmarks/run …` | work | ns |
| --- | --- | --- |
| `requests.Codecs` | reading and checking a line of JSON | 328 to 338 |
| | the same in the binary form | 26 to 27 |
| | finding its cell | 35 to 36 |
| | writing an update in JSON | 294 to 321 |
| `records.RecordPath SEED` | packing its row | 59 to 67 |
| | encoding it for history | 136 to 177 |
| | a replica's table of tracks | 52 to 60 |
| | a replica's history, without the store | 115 to 138 |

`RecordPath` ran beside two busy clusters. JSON with unknown keys, escapes, exponents or text that is not ASCII goes through a general parser, which takes about four times as long.

### History

The trails of 60,000 objects take about 0.5 GB an hour. Their observations, at 150,000 a second, take 7 GB, or 14 bytes each. Sparse AIS takes up to 32 bytes each.

`testing/benchmarks/run history.ReadObservations --data DIR --fill` stores that hour on a new cluster of one node, and reads it back. Each row is 20 reads,
probably from the file cache.

| read | lines | median | worst |
| --- | --- | --- | --- |
| a track's hour | 14,000 | 272 ms | 525 ms |
| an identity's hour | 5,000 | 219 ms | 432 ms |

### Decoders

`testing/benchmarks/run decoders.Speed` decodes 300,000 made-up reports from memory seven times, and counts one thread's CPU time.

| decoder | million messages a second: median | worst |
| --- | --- | --- |
| AIS | 1.5 | 1.4 |
| CSV | 1.1 | 1.0 |
| CAT048 | 2.3 | 2.2 |
| CAT062, framed | 1.1 | 1.0 |
| CAT048 in pcap | 1.6 | 1.5 |
| BaseStation | 2.1 | 1.5 |
| Raw ADS-B | 1.8 | 1.5 |
| Cursor-on-Target | 0.30 | 0.25 |
| MAVLink | 4.0 | 3.9 |
| Observation lines | 1.0 | 0.75 |

### Real recordings

`harbor-watch track FILE`, counting the tracks that were ever live. No track bears two MMSIs.

| recording | observations | tracks |
| --- | --- | --- |
| Los Angeles, several receivers (simpleais) | 7,326 | 190 for 188 MMSIs: two ships share one, and one jumps 3 km |
| Danish shore network (AisLib) | 2,965 | 1,390 for 1,390 MMSIs |
| One ship for 14.5 hours, relayed by several networks (AisAbnormal) | 2,563 | 1 |
| Norwegian Coastal Administration, with tag blocks | 743 | 743 for 743 MMSIs |
| New York harbor for an hour, as CSV (Tracktable) | 6,566 | 194 for 194 MMSIs |
| CAT062 for 30 minutes (JADE) | 34,610 | 198 for the source's 191 track numbers. It has no identities, and 1% of its steps jump over 1 km, so [some flights split](identity.md#cat062) |

### Not measured on this version

| command | what it does | earlier results |
| --- | --- | --- |
| `testing/benchmarks/run requests.Requests --data DIR` | Times single requests. A small one mostly waits for the next commit, `tick_ms` away. | [journal](history.md#what-requests-cost-before-050) |
| `npm --prefix clients/web run bench -- MINUTES` | Times the console's frames and failover in a storm, and samples its memory. | [journal](console.md#figures-from-before-050) |
| `testing/benchmarks/run decoders.Compare FOLDER` | Compares our decoding of AIS and ASTERIX recordings with `gpsdecode` and `tshark`. | [journal](reading-real-formats.md#figures-from-before-050) |
| `testing/benchmarks/fuzz-decoders` | Runs Jazzer on each decoder and on format detection, for 90 s each. | the same |

## Tracking

### Quality

Tessaly (60,000 objects) for 120 s, with a cold start and a storm, on seeds that nothing was tuned on. Testing defines the figures.

- Offline, in six trackers: `./harbor-watch quality --seed 930000 --seeds 160`.
- On a cluster, before [reviews went by events](tracker-upkeep.md#the-picture): `./harbor-watch check --scenario tessaly-storm --scrutiny stream --seed N`, for 500000 to 500019. Each of three nodes had a 4-core virtual machine,
  and the checker one of 8. As the flush began, a node was killed in five runs and frozen for 10 s in five. Four runs left over 1% of timely reports unsaved.

| figure | target | 160 offline: mean, worst | 20 on a cluster |
| --- | --- | --- | --- |
| Runs with an object live twice for over 10 s | none | **2**, the longest 14 s | none |
| Objects with a live track, % | 98.5 | 99.3, **98.2** | 99.2, **98.2** |
| ... in the harbor mouth | 93 | 96.2, **87.3** | 95.3, **86.8** |
| Objects on the screen, % | 99.7 | 99.89, **99.68** | 99.87, 99.7 |
| ... in the harbor mouth | 99.3 | 99.74, **98.5** | 99.55, **98.8** |
| Real objects that leave the screen, per object-hour | 0.3 | 0.15, **0.36** | 0.20, **0.84** |
| Runs in which a track passed between two transponders | none | **3**, one track each | none |
| Live tracks that match no object, % | 0.5 | 0.07, 0.11 | 0.07, 0.10 |
| Unconfirmed tracks that match no object, % | | 7.8, 14.6 | 7.2, 9.9 |
| Spells over 10 s in a run, with unconfirmed tracks counted in | | 10, 36 | 11, 31 |
| RMS position error, m (raw reports: 38.7) | 12.9 | 6.0, 6.5 | 6.1, 6.5 |
| Id switches per object-hour | 2 | 0.43, 1.08 | 0.52, 0.91 |

With every radar silent for 15 s (`--scenario silent-radars --objects 60000`, 12 seeds from 400300), the screen had **99.68%** of objects over the run, and 99.56% in the
harbor mouth. **0.93** objects left it per object-hour, and **one** run had an object live twice for 15 s.

The weights in `DoubleOdds` come from simulated traffic only. To fit them again, run `testing/benchmarks/run doubles.RecordDoubles SCENARIO SEED FILE`
for the runs that [the journal](unconfirmed.md) lists, and then `doubles.FitDoubleOdds FILE...`.

`testing/benchmarks/stone-soup/compare.py` scores this tracker and Stone Soup on real courses from an AIS file.

### Work

Every report and review has a bounded cost. A search reads a few thousand entries of the index at most, and yields 64 tracks. A plot that fits
48 tracks starts no other. Reviews get about a third of the time and 20,000 rows a step, and the rest wait for the next.

| a track that | is reviewed | and searched for doubles |
| --- | --- | --- |
| Keeps winning its own plots | Every 16 s, or when a plot is overdue; near an edge, every second | Every 4 to 16 s |
| Is young, starved or contested | Every second | Every 2 s |
| May be a double | Every second | Every second |
| Has silent sensors | After a quarter of its silence, up to 8 to 30 s; at once when a radar resumes | At each review, until nothing can change |

`testing/benchmarks/run tracker.TrackerSpeed SEED [OBJECTS TRACKERS ROUNDS]` times the tracker through a storm. `tracker.CostliestTraffic SEED TRIALS` searches valid but
awkward traffic for what costs it most. On a busy 32-core AMD EPYC an observation takes about 3.4 µs, and the costliest known about 100 µs.

### Limits

- Most long doubles begin while a storm has silenced feeds. Two ships that pass close under one radar or none can both be tracked wrongly, and a ship that leaves a dense anchorage can leave its track behind.
- When a ship vanishes from a dense anchorage, its track can stay on the screen for 25 s on its neighbours' plots.
- With most packets lost at random, doubles last over 10 s, and the tracker's time hardly falls.
- Under one radar, a dense harbor is about 95% complete, and that radar's bias cannot be known. A crowd that appears at once takes half a minute to fill.
- A crowded anchorage is [about 80% complete](outside-audit.md) while all its ships swing, or where radars each cover only a part.
- In rain of 180 false plots a square kilometre, one radar loses about a tenth of its ships in a minute, and is slow to find them again.
- After all feeds have been silent, tracks in a busy lane can resume on their neighbours, and the backlog then fills the wrong trails.
- A moving ship that only a feed with a long and uneven delay reports can take a minute or more to become live.
- After a long outage, a nameless ship under way usually gets a new id.
- At a cold start, radars must be aligned to about a quarter of a degree and 25 m. A sensor that reports several times a second has hardly any bias learnt.
- A nameless track known only by plots with errors of over 2.5 km is never more than unconfirmed.
- Nameless objects under 28 m apart are now and then merged. Of two ships side by side in a crowd, one may be missing if their fixes are 30 s apart.
- Boats that pass within 30 m of a ship at anchor can carry its name some tens of metres.
- A ship that vanishes, and another that appears on its course with the same identity, share a track.
- Once a ship is no longer heard directly, a late relay shows it again, as late as the relay is.
- A nameless flight whose position and velocity both jump, as in CAT062, can split. One that is reported only every 10 s and turns hard may never be shown.
- Without `scan`, two reports of one sensor at one instant are two objects. Of a sensor's plots on a track, one in each 700 ms counts.
- A worker holds 500,000 tracks. Beyond that, a report that fits none gets a track that ends at once.
