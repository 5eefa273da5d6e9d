# Hashed cells, or ranges of the curve

**The problem.** With base cells hashed over all shards, a coast touches most of the cluster, and the slowest worker sets everyone's tail.
[Scaling out](scale-out.md) named contiguous ranges as the way out. We expected them to save tracker CPU too, by having fewer edges.

| design | what happens to a new coast | verdict |
| --- | --- | --- |
| All hashed, balanced by reports a second (441c851) | spread at once | kept for new water, and now balanced by time |
| The whole curve cut into ranges from the start | lands on one worker, which refuses until it is split | not built: a hashed start has no such moment |
| Hashed, then busy regions gathered into ranges in every cluster (8d38850) | spread at once, then nearly all of it moves | hurt small clusters |
| **The same from twelve nodes up** | | chosen |

One map holds both: ranges override the hash. So a new cluster, a new coast and an upgraded cluster take the same path. It is still written as a
list of cells, which older clients read.

**Fewer edges saved nothing on one coast.** Offline, with 30,000 objects on six trackers and seeds 1 to 3, ranges sent 683 to 721 KB of ghosts a second, and
hashed cells 641 to 654. The coast is a strip one cell wide, so there were few edges to remove, and level cuts run through the crowds. Tracker time differed by less than the
machine's noise. That was our main wrong guess.

**Three nodes** of 4 cores, new for each run of 85 to 95 s, two runs hashed and three with ranges. The p99 is from second 20.

| traffic | p99, hashed | p99, ranges | cores a node, hashed | ranges |
| --- | --- | --- | --- | --- |
| `tessaly` | 158, 208 ms | 124, 185, 192 ms | 1.24, 1.32 | 1.18 to 1.39 |
| `tessaly-storm` | 217, 313 | 171, 193, 299 | 0.91, 1.02 | 0.96 to 1.03 |
| `hot-spot-jumps`, 400,000 a second | 222, 259 | 177, 186, 190 | 1.23, 1.28 | 1.21 to 1.24 |
| `hot-spot-moves`, 400,000 a second | 199, 269 | 265, 283, 285 | 1.25, 1.31 | 1.18 to 1.37 |

Settled, they are level. But gathering in second 6 fell on cold code: `tessaly` had 53,000 to 316,000 reports refused, against 0 and 4,000, and 80 to 185 short doubles against
42 and 58. Offline, gathering in second 6 added a fifth to the short doubles, and in second 20 none: it is young tracks that suffer. On six nodes, at 500,000 a second,
gathering doubled the refusals of the start (1,070,000 against 547,000; one run each). Twelve is a judgement between that and the 24 nodes below, and was not measured.

**24 nodes**, `hot-spot-jumps` on 16 unequal coasts, 2,000,000 a second, one run each. Over seconds 55 to 75, the middle coast's worst second in each five had a p99 of 281 to 399 ms
hashed, and 217 to 337 ms with ranges.

**48 nodes**, 4,000,000 a second on 18 unequal coasts, new clusters. The p99 is the range over the coasts, once the start is over.

| build | cells | p99, ms | cores a node | refused | objects shown twice for over 10 s |
| --- | --- | --- | --- | --- | --- |
| 72c1ac9, 60 to 75 s | hashed | 615 to 1,247 | 1.95 | 8% | 96 |
| | ranges | 467 to 1,511 | | 9% | 105 |
| 72c1ac9, 180 s | ranges | 283 to 543 | 1.77 | 4% | 341 |
| dff068f, 125 s | hashed | 583 to 1,759 | 1.91 | 8% | 6 |
| | ranges | 433 to 679 | 1.86 | 7% | 661 |

The hashed runs had `FEWEST_NODES_TO_GATHER` out of reach. Ranges take about a fifth off the tail and next to nothing off the CPU. **They also add long doubles**, which came out only in the last
runs: once the overload control had improved, a hashed start had almost none. Those that the checker lists nearly all begin in the first 20 s, when young tracks are moved between overloaded workers. An upgraded
cluster of six that gathered 6,000 settled tracks had none. So gathering at once was the wrong cure for gathering late. The next thing to try is to gather only after the workers
have been easy for some time, with the pacing that now exists.

**Against the aims.** Placement was not what held scale back. On the same machines at 1,330,000 a second, 16 nodes of 0.4.0 had a p99 of 389 to 619 ms and 1.68 cores each, and 16 hashed nodes of dff068f had
325 to 445 ms and 1.71. The 123 ms once measured on 48 nodes was of warm nodes and equal coasts. A node at 83,000 a second spends a fifth of its time in the kernel, and its tail is set by collections
that wait for memory, and by stalls of the host.

| aim | result |
| --- | --- |
| 4,000,000 a second under 250 ms on 16 nodes | missed, also on 48 |
| 12,000,000 on 48 | missed: 3,000,000 has 214 to 315 ms |
| Each of 48 nodes carries 90% of what each of 6 does | missed: at most 75% (63,000 against 83,000, and with a longer tail) |
| Areas that a slow node does not serve stay within 1.2 times | not shown: nine of twelve coasts did, and we did not record which it served |
| A lost zone of 24 nodes costs 1 s | missed: 3.0 s, at a third of the load |
| The load is carried 20 s from the start | missed: ready in 12 s, and all saved some 30 s later |
| Doubling keeps p99 at 300 ms | missed: 1.6 s, from 4 nodes to 8 |

**What went wrong on the way.**

- Gathering waited until no other move was under way. In an overloaded start there always was one, so it came after 30 s, moved 500,000 settled tracks at once, and delayed reports by up to 15 s.
  It now goes first, after 2 s, and by reports a second, since a saturated worker's time says nothing. Each worker gives away 5,000 tracks a second at most.
- Each move carried all that the tracker knew of its sensors, up to 256 KB, and a gathering makes some twenty moves for each shard. Only the moved tiles' sensors go now.
- Levelling by time never stopped on machines of unequal speed, because a moved range costs its new worker another share than its old one. Shards now rest for 12 s after a move.
  About one move a second remains on 48 nodes.
- Joining idle ranges would have left a coast that fell silent on one shard when it came back. Only idle parts of split base cells are joined.

**Dependencies between logs do not expire.** They are written sparsely. To drop one is safe only when no reader can still be before that commit, and a log that is down does not age, so no
time limit proves it. A stream narrowed to the first and third shard of a track's path would then show an old version. At 96 shards all of a record's counters are under 2 KB.

## Gathering was switched off

Commit 61adde3 gathers on twelve nodes or more. On 48 nodes at 4,000,000 a second it had the better p99 (433 to 679 ms against 583 to 1,759), but showed 661 objects
twice for over 10 s, against 6 with hashed cells, mostly in the first 20 s. The promise outranks the latency, so it was switched off until
[the next attempt](#gathering-when-calm). These rows were measured with ranges:

| nodes | offered a second | for each node | cells | p99, ms | CPU a node, cores | refused, of the whole run | shown twice for over 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 1,680,000 | 105,000 | ranges | 395 to 703 | 1.97 | 8% | 112 |
| 48 | 3,000,000 | 63,000 | ranges | 214 to 315 | 1.56 | 2.9% | 49 |
| 48 | 4,000,000 | 83,000 | ranges | 433 to 679 | 1.86 | 7% | 661 |

## Gathering when calm

Commit 03e6aa5 gathers a region once its traffic has lasted 20 s and nine workers in ten have time. It makes one plan, since the shards are level only when all of it is done, and
carries it out a little in each round, fullest shards first. A first version kept feeding a worker that had just been relieved as slow; `BalancerTest` caught that.

One run each on 24 nodes of 4 cores, at 2,000,000 a second on six unequal coasts, with the same seed and machines. The builds differ in this alone. The first had been idle for two minutes, so its start is not comparable.

| ad8310e | p99 from second 57, ms | worst 10 s p99 then | worst second of seconds 20 to 30 | cores a node | objects shown twice for over 10 s |
| --- | --- | --- | --- | --- | --- |
| **Gathered, a tenth of a shard's load a round** | 112 to 139 | 132 to 235 | 0.7 to 1.1 s | 1.26 | 2, by the checker as it was |
| Hashed | 153 to 185 | 197 to 531 | 0.2 to 0.3 s | 1.24 | 0 |

So ranges by themselves take a fifth off the p99 and nothing off the CPU, and cost a slow spell once. At a twenty-fifth a round (e695005), that spell on 48 nodes had a p99 of 0.5 to 0.7 s.

**Those two doubles were most likely the checker's.** Each was a track whose last report was dated just before its cells moved, and which stayed live to the end of the run. With several checkers, two shards' updates come by
different relays. The scorer forgot a track at its end, so an older update that came later brought it back for good. With that fixed, 48 nodes at 4,000,000 a second gathered a million tracks with no long double, against 661 before.
That run had the fix, the later gathering and a cheaper data path together, so we cannot say how many of the 661 were real. Blaming young tracks may have been a wrong guess.

**The roofline.** A node of 4 cores has about 3.2 for the product, once these machines' network is paid. Sixteen nodes at 4,000,000 a second, or 48 at 12,000,000, may then spend 12.8 µs on an observation when full, and about 8 if queues are to stay short.
With five copies they spend 12 at 167,000 a node, and 14.5 at 83,000; it was 23. Three copies and more shards a node are the untried levers: the nodes that refused a third had only 2.3 cores busy, with two workers each.

| aim | result at a1bebde, one run each |
| --- | --- |
| 4,000,000 a second under 250 ms on 16 nodes | missed: 16 save 3,300,000 in the end. On 48 the middle coast has 220 ms, and 7 of 18 are over 250 |
| 12,000,000 on 48 | missed: 8,000,000 are saved, at 1.1 s and with promises broken |
| Each of 48 nodes carries 90% of what each of 6 does | not shown: both saved 167,000 a node, on 2.0 and 1.9 cores, but with a p99 of 1.1 s against 0.4 |
| A lost zone of 24 nodes costs 1 s | missed: up to 2.7 s, at half the load |
| The load is carried 20 s from the start | missed: 48 nodes were ready in 28 s, and saved all from 15 s later |

## Figures before the cheaper data path

These were the manual's figures at 29cc4aa.

The nodes are AMD EPYC virtual machines of 4 cores in three zones, 2 ms apart, with TLS everywhere and default settings. Their network takes most of a
further core, and their speeds differ by a factor of 2 or more. Each coast has a checker of 8 cores, and the largest coast is six times the smallest.
There is one object for every four reports a second. On checker K:

```sh
harbor-watch check --url ... --token-file admin.token --ca ca.pem --coasts 18 --objects N --rate R --seconds 125 \
    --scrutiny stream --read-back 0 --checkers HOST:PORT,... --part K
```

Each cluster was new, and met its full load at once. The p99 leaves out the first minute, and is the range over the coasts.

| nodes | offered a second | for each node | cells | p99, ms | CPU a node, cores | refused, of the whole run | shown twice for over 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 500,000 | 83,000 | hashed | 184 to 248 | 1.50 | 1.6% | 0 |
| 6 | 640,000 | 107,000 | hashed | 359 to 399 | 1.65 | 3.4% | 0 |
| 48 | 4,000,000 | 83,000 | hashed | 583 to 1,759 | 1.91 | 8% | 6 |

No saved observation was lost or applied twice in any run.

**Limit: a new cluster cannot take such a load at once.** Its code is cold and every object is new. On 48 nodes it took 20 to 30 s to save all that was offered, with
delays of up to 14 s, so the promises on latency and on doubles were broken then. Start the feeds a few at a time.

**Limit: memory on virtual machines.** While a heap grows, collections wait for the host to supply pages, for up to 0.4 s. With
`HARBOR_WATCH_JAVA_OPTS="-Xms4g -XX:+AlwaysPreTouch"`, the coasts' worst 10 s on 48 nodes had a p99 of 212 to 387 ms, from second 50 until two machines stalled in second 100.

The figures below for 16 nodes and more were taken with neighbouring cells gathered into ranges, which [was then switched off](#gathering-was-switched-off).

### Three or five copies

On 48 nodes at 4,000,000 a second:

| `copies` | CPU a node, cores | p99, ms |
| --- | --- | --- |
| 5 | 1.71 to 1.86, in three runs | 283 to 543 in the best run with default settings |
| 3 | 1.37 | 162 to 279 |

### Faults and growth

| event | cluster and load | what happened |
| --- | --- | --- |
| A zone of three is killed | 24 nodes, 1,330,000 a second | The worst 10 s had a p99 of 3.0 s. Each survivor then ran three workers. |
| A node is held to one of its four cores | 16 nodes, 1,330,000 | It kept its workers, with half their water. Nine of twelve coasts stayed within 1.2 times their worst 10 s before; the worst had 1.1 s. |
| The same | 3 nodes, 400,000 | It kept its workers. The worst 10 s p99 rose from 301 to 851 ms, and 13% was refused. |
| A node's link gets 50 ms of delay and 2% loss | 3 nodes, 400,000 | Its workers left in 1.8 s. From second 5, the worst 10 s p99 was 315 ms, against 283 before. |
| A node's disk is held to 200 operations a second | 3 nodes, 400,000 | Its workers left in 8 s, with a p99 of 0.5 to 0.8 s until then. From second 5, the usual second's p99 was 223 ms, against 158. |
| The nodes are doubled | 4 to 8, 300,000 | The worst 10 s p99 was 1.6 s, against 239 ms before. |
