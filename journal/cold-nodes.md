# Cold nodes: what made their reports late

**The problem.** A new cluster, a cluster that grew, and one that handed workers to a restarted node all broke the 3 s promise. The bad runs had a "stall" of 4 s that nobody had traced.

## The trace

Four new nodes on three cores were sent 45,000 reports a second. Three runs in a row had a p99 of 12 to 18 s. We logged each long step with its stack, each row that was saved late, and each request that the client gave up.

No shard stalled. Steps took up to 1.8 s, in ordinary tracker code. The checker counts a shard as stalled while a report waits for it anywhere, and these waited in the client.

| cause | cure |
| --- | --- |
| The client took nodes for silent, also during its own pauses. Rows in doubt were then sent until they were saved. | [Deadlines](deadlines.md) |
| A request got the long deadline as soon as its lane had met no refusal for half a second. A starved cluster answers less often than that. | The sender remembers overload for 5 s, over all lanes. |
| A row queued for a second in the client, and then for 2.2 s at a cold worker. | A lane that queues behind a node that answers gives the short deadline. |
| A row waited 3.8 s for a strained worker, was redirected, and a calm one saved it. | The gateway gives such a row what is left of 2 s. |
| Starting nodes were found slow. Their workers left, and came back 5 s after `ready`, with the first load. | A node that stands by is not timed. |
| Of nodes that share cores, the first to notice was found starved. | Its peers time their own cores first. |

Growth was traced with three new nodes on one core, beside three on two. It collapsed once cells moved, to a p99 of 29 s.

| cause | cure |
| --- | --- |
| A new shard was given what would take 40% of a warm worker's time, and again a second later. | For its node's first two minutes it gets 8% at once, 3 s apart. |
| A worker whose thread was idle got cells, though its commits took a second. | None go to a worker whose answers took over 0.8 s in the last 3 s. |
| Workers were handed out by count, to a node that could not carry the one it had. | A node gets the next once it keeps up. If the giver lags too, it gets one in 10 s. |
| Evening out the copies took some from under loaded workers. | Others are moved. |
| By reading: a node that was still rehearsing had the fewest workers, and so was first heir to a dead one's. | It is the last choice. |

## Results

The machine was a quiet AMD EPYC of 32 cores, with several clusters side by side on cores of their own. The changes above were timed together, and the figures before them are the earlier studies', on other machines.

| case | figure | before | after, three runs |
| --- | --- | --- | --- |
| 12 new nodes on 32 cores, 150,000 a second in JSON | p99 of 30 s | 7.4, 3.8 s (of 60 s) | 0.49, 0.60, 0.56 s; none refused |
| 4 new nodes on 3 cores, the checker on 4 others | p99 of 30 s | 1.8 to 12.7 s | 1.6, 2.0, 1.7 s |
| 3 nodes of one core become 6, with 650,000 a second offered | Worst 10 s | 3.7 s | 2.4, 2.2, 1.7 s |
| A node of three restarts and gets its workers, at 400,000 a second | Worst of the five 10 s after its start | | 0.68, 0.74, 0.70 s |

One run on twelve nodes showed one object twice for over 10 s. That was not traced.

The deadline for a lane that queues came later, and was timed apart from those, though with other changes to the product between the two builds. With 400,000 a second sent at once to three new nodes of two cores, the first 10 s went from 3.3, 2.6 and 2.4 s to 2.1, 2.3 and 2.1.

## A longer rehearsal

The limit of 5 s was by the clock, so the smaller a node's share of the cores, the colder it was at `ready`. These are the first 20 s of `load.Load`, in alternating runs.

| nodes | limit | ready after, s | refused, % | worst 10 s, s |
| --- | --- | --- | --- | --- |
| 4 on 3 cores, 45,000 a second | 5 s | 37, 23, 24 | 44, 45, 27 | 2.5, 3.1, 2.0 |
| | **15 s** | 33, 33, 32 | 13, 11, 0 | 2.0, 1.5, 1.4 |
| 3 of 2 cores each, 400,000 a second | **5 s** | 22, 13, 13 | 22, 21, 15 | 2.1, 2.3, 2.1 |
| | 15 s | 18, 18, 18 | 19, 16, 15 | 2.3, 2.2, 2.0 |

So only nodes with under two cores each get the 15 s. In the second run of the first row, the one timed screen had a p99 of 16 s in the first ten. With 15 s it had 2.0 at worst.

**A client with no CPU is still late.** With the whole checker on one core, of which it used 96 to 99%, p99 was 2.6 to 7.4 s with either limit. Two of its streams then differed by up to 4 s, so much of that is its own reading.
We did not separate the rest. A lighter client on one core gave the table above.

## What did not help

One run each, on a busy machine, of one node with two cores at 170,000 a second. The figure is what it saved a second in its first 12 s.

| as it is | the whole rehearsal | queued compilations are never dropped | the quick compiler alone |
| --- | --- | --- | --- |
| 38,000 | 55,000 | 29,000 | 47,000 |

**The wrong guess** was that something stalled. And one pair of runs on a busy machine first told us that a longer rehearsal gains nothing.

**A new node still needs 20 s or more to reach its usual speed.** After a whole rehearsal, one node compiled 4,500 more methods under load, and threw 270 optimised ones away. The tracker was a sixth of those bytes. Most were in the logs, links, history,
Netty and collections, which the rehearsal leaves out or runs with other classes behind their interfaces. The thing to try is a rehearsal on real logs and sockets.

## A stuttering node

`SlowNodeTest` allowed 2.1 s, and passed while a shard had no worker at all. Held to 2 s, with every shard at work elsewhere, it failed by 25 ms for a far node that is stopped for 300 ms in every 400.
The verdict waited for a fourth stall, since three span no longer than one harmless hiccup. Three separate stalls now suffice.
