# Figures of version 0.13.0

These were the manual's figures for 0.13.0, and a few older ones. [The costs of 0.13.0](cost-of-0.13.0.md) names the commits.
Most were taken with `cpu.py`, which [the yardstick](yardstick.md) has since replaced as the measure of the main job.

## Method

Latency is the time from a report's first send until a client sees it applied. CPU is summed over all nodes. Every run has fsync on and mutual TLS between nodes,
stores its observations, and is judged by the [checker](../docs/testing.md). Figures that miss their aim are in bold.

The figures are from builds of 0.13.0 shortly before its release, unless a section names another version. [The journal](cost-of-0.13.0.md) names the commits, and compares them with 0.12.0.
Unless another is named, the machine is a 32-core AMD EPYC virtual machine that ran only benchmarks, at times with others on separate cores.
Each cell lists three runs with different seeds. `cpu.py` is in `testing/benchmarks/cluster`.

## Latency and CPU

Three nodes carry 60,000 objects, under `cpu.py --warm 40 --window 20` with seeds 1301 to 1303.

| load | figure | measured | aim |
| --- | --- | --- | --- |
| 400,000 a second in binary: `--rate 400000 --node-cores 0-7` | µs of CPU an observation | **9.0, 9.0, 9.0**; on a later build **9.7, 9.5, 8.9** | 2.8 |
| | p99 on the stream, ms | **76, 80, 86**; **79, 76, 82** | 40 |
| `--rate 400000 --officers 200`, all on 22 cores | µs of CPU an observation | 11.5, 10.5, 11.2 | |
| | p99 on the stream, ms | **73, 70, 73** | 40 |
| | p99 to a local view, ms | **92, 88, 94** | 60 |
| | p99 to a view of the whole coast, ms | 193, 191, 196 | 200 |
| 150,000 a second in JSON: `--scenario tessaly --format json`, nodes on 6 cores | µs of CPU an observation | 17.1, 16.6, 16.8 | |
| | p99 on the stream, ms | **62, 68, 67** | 40 |

A browser's drawing comes on top. Each node holds about 3 GiB. **One of these twelve runs broke a promise:** with seed 1302 in binary, an object was live twice for 11 s.

With a new cluster's first seconds counted in, p99 is **1.9 to 2.4 s** at 400,000 a second, and 0.9 to 2.0 s in JSON. The later build's runs left **3.0, 4.1 and 2.0%** of that minute's timely reports
[unsaved](bugs/new-cluster-refuses-first-seconds.md). The others' refusals were not recorded.

With 10,000 zones, `testing/benchmarks/run zones.ZoneCost 1` takes 4.3, 4.1 and 3.9 µs for a track's update in its first round, with one seed.

## Where the CPU goes

**This table is of 0.6.0**, which took 5.9 µs an observation. `cpu.py --rate 400000 --stages` prints it. It is from one run, 45 s after the start and under a profiler, whose total was 8.8 µs.
So read the shares. The floors come from prototypes that leave out some real work.

| stage | share | that share of 5.9 µs, in ns | floor, ns |
| --- | --- | --- | --- |
| Tracker | 40% | 2,370 | 150 to 300 |
| Logs, peers and hand-overs | 30% | 1,740 | 220 |
| HTTP, parsing, routing, admission | 11% | 660 | 70 |
| Collector, compilers, timers | 7% | 420 | 0 |
| History, the table, checkpoints | 7% | 400 | 145 |
| Encoding, and the stream | 5% | 310 | 75 |

No bandwidth is near its limit: the limits are instructions and wake-ups. Each record costs about 3 ms of CPU whatever it holds, so
[a shorter beat](when-to-cut-a-record.md) is dear.

## The whole brief on three nodes of two cores

A storm of 60,000 objects with 200 officers, on a new cluster. One node is killed as the flush begins: `taskset -c 20-31 ./harbor-watch faults whole-brief`.
These are five runs with one seed, then seeds 21 to 23, and then seed 22 three times on a later build, alone on a quiet machine. The case allows 1% unsaved, and [fails with some seeds, and beside other heavy work](bugs/e9-full-load-refused-in-part.md).

| figure | measured | aim |
| --- | --- | --- |
| Timely reports unsaved, % | 0.000, **0.104**, 0.001, 0.000, 0.000; 0.000, **3.928, 0.327**; **0.778, 1.404**, 0.001 | 0.1 |
| The worst 10 s p99 on the stream, ms | **867, 859, 1,319**, 747, **1,071; 923, 2,239, 2,207; 2,063, 2,463, 1,359** | 750 |

## A site lost at the peak

Four coasts flush, with 2,000 screens open, on six nodes of 4 cores in three sites 30 ms apart. One site then freezes.

```sh
testing/benchmarks/yardstick national --window 40
```

Each column is one run. The last has 10,000 zones, and the site comes back: `--zones 10000 --window 60 --return-at 72`.

| figure | quiet host | busy host | with zones | aim |
| --- | --- | --- | --- | --- |
| p99 to a screen in the worst 10 s | **1.8 s** | **3.8 s** | **3.2 s** | 0.75 s |
| Timely reports refused | 0.1% | **6.9%** | **13%** | 0.1% |

None was lost or applied twice. [The journal](heirs-and-the-flush.md) says where the time goes.

## A full worker

One worker has all the moving ships, at 25,000 reports a second. Three nodes and the sender share six cores of an AMD EPYC. These are three runs each of
`testing/benchmarks/cluster/takeover.py`.

| tracks | no answer for its cells after a kill | after a freeze |
| --- | --- | --- |
| 684,000 to 690,000 | 0.40, 0.36, 0.31 s | 0.69, 0.70, 0.75 s |

On 0.6.0, a track took about 3.6 kB of heap on its worker's node, and up to 0.8 kB more while it kept its last plots.

## Against Kafka Streams

Both run in turn on 16 cores, at about 410,000 a second. The peer is Kafka 4.4 with `exactly_once_v2`, three replicas, fsync and a standby, running this project's
tracker on columnar batches. It keeps no history, and neither's picture is scored. [The journal](kafka-peer.md) has its tuning.

```sh
testing/kafka-peer/compare --cores 0-15 --systems harbor,kafka --warm-up 35 --steady 15 --fault 0 --rounds 1
```

| figure | Harbor Watch | Kafka Streams | ratio | aim |
| --- | --- | --- | --- | --- |
| p99, ms | 68, 64, 71 | 11,711, 13,183, 23,167 | | a fifth |
| Thousands of observations a CPU second | 115, 120, 104 | 50, 51, 47 | **2.2 to 2.3** | 5 |
| Timely reports unsaved, % | **1.5, 0.3, 1.6** | 0, 0, 0 | | |

**The latencies do not compare.** The peer ran seconds behind in all three runs. It refuses nothing, and has not been tuned again for this release's tracker. With 0.6.0's, its p99 was 1.0 to 1.5 s.

## Overload

`harbor-watch flood` offers three new nodes more than they can take for 30 s. The aim is a p99 of 1.5 s for accepted reports, with 99% of ships on the screen.

| flood | cores for all nodes | thousands a second: offered; saved | p99 on the stream, s | least on the screen, % | objects live twice for over 10 s |
| --- | --- | --- | --- | --- | --- |
| `--objects 3000 --times 60`, from the Java client | 1 | 350; 55, 58, 51 | 1.2, 1.1, 1.2 | 99.7, 99.8, 99.9 | 0, **1, 1** |
| `--objects 3000 --times 95 --plain` | 1 | 550; 28, 26, 19 | 1.2, 1.3, **2.3** | 99.7, 99.3, 99.9 | **2**, 0, 0 |
| `--objects 6000 --times 12 --more-objects --plain` | 2 | 144; 47, 44, 45 | 1.1, 1.0, 1.0 | 99.6, 99.0, 99.4 | 0, 0, 0 |

All distress was saved. The [doubles](bugs/untraced-doubles-under-faults.md) break the fourth promise. A node that cannot even receive a flood [breaks the third](bugs/flood-beyond-what-nodes-receive.md).

## Narrow links and starved nodes

**These figures are of 0.6.0.** Three nodes of one core, 20 ms apart, with the Java client, on a busy machine. [The journal](narrow-links.md) has the method; `harbor-watch faults narrow-links starved` does the like.

| fault | result | worst p99 of 10 s |
| --- | --- | --- |
| Each link has 77% of the bandwidth that 47,000 reports a second need; two runs | 43,000 and 40,000 a second are saved | 1.6 and 2.0 s |
| Twelve spinning programs share a node's core, at 74,000 a second; one run | Its workers leave after 1.4 s | 0.8 s |

## The fault suite

In one run of `harbor-watch faults`, three cases at a time, 24 of the 32 cases passed, **six failed**, and two were not run to their end. Two of the six showed an object live twice for over 10 s,
and four saved too little. [The journal](cost-of-0.13.0.md#the-fault-suite) has each.

## The picture

These runs need no cluster and are deterministic. The sensors are simulated, except in the last row. The figures are of f9b60a4d, before this release's last fixes to the tracker.

| command | figure | measured | aim |
| --- | --- | --- | --- |
| `quality --seed 2200001 --seeds 12` | Runs with an object live twice for over 10 s | **1**, for up to 11 s | none |
| | Such objects in a run, with unconfirmed tracks counted in | 24 | |
| | Objects on the screen; live, % | 99.89; 99.46 | 99.7; 98.5 |
| | The same in the harbor mouth | 99.80; 97.4 | 99.3; 93 |
| | Live tracks that match no object, % | 0.08 | 0.5 |
| | RMS position error, m (raw reports: 38.3) | 6.0 | 12.8 |
| `quality --scenario real-coast --seed 2200001 --seeds 4` | Runs with an object live twice for over 10 s | **1**, for up to 13 s | none |
| | Such objects in a run, with unconfirmed tracks counted in | 54 | |
| | Objects on the screen; live, % | 99.97; 99.77 | 99.7; 98.5 |
| | The same in the harbor mouth | 99.89; 98.6 | 99.3; 93 |
| | Live tracks that match no object, % | 0.04 | 0.5 |
| | RMS position error, m (raw reports: 38.1) | 4.8 | 12.7 |
| `skies --seed 2200001 --skies 60` | Aircraft on the screen; live; long doubles | 99.0%; 98.4%; **1** | no doubles |
| `worlds --seed 2100001 --worlds 2000` | Small worlds that break an invariant | **4.85%** | 0.2% |
| `score FOLDER`, real radar | On the screen; live; long doubles | **91.4%; 87.8%; 1** | 96%; 92%; none |

The real radar is scenes 2, 3, 6, 13, 16 and 22 of the [Autoferry sensor fusion dataset](https://github.com/Autoferry/sensor_fusion_dataset) (CC0), with stated errors
that we added. Its authors ask for a citation of "Heterogeneous multi-sensor tracking for an autonomous surface vehicle in a littoral environment".

## Not measured on this version

The highest rate, the CPU of a storm in JSON, clusters of over six machines, and runs of over an hour. [The journal](figures-of-0.5.0.md) has them as far as 0.5.0 measured them.
