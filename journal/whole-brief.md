# The whole brief on three machines of two cores

**The problem.** A storm with 200 officers, and one node killed as the flush begins, left 0.12 to 8.4% of timely reports unsaved. Its worst
10 s had a p99 of 1.4 to 2.4 s. The aims are 0.1% and 750 ms.

**Method.** We held each node to two cores, and read every thread's CPU time once a second. Runs called *quiet* were on a 32-core AMD EPYC virtual
machine that ran nothing else and was half idle. With all its cores busy, the same work took half as much CPU again, and one whole series was of little use for that reason.

## The roofline

The flush lasts 9.5 s at 320,000 to 410,000 reports a second, depending on the seed, and four cores are left. That allows 10 to 12 µs a report. At 29cc4aa, on a day when
the machine was fairly calm, it needed these cores:

| threads | first 2 s | next 3 s |
| --- | --- | --- |
| shards: tracker, apply, history | 1.52 | 1.72 |
| compilers | 0.54 | 0.29 |
| logs and links | 0.36 | 0.30 |
| views | 0.26 | 0.27 |
| collector | 0.25 | 0.24 |
| HTTP and the rest | 0.28 | 0.27 |
| all | 3.21 | 3.10 |

So the work fitted, with a fifth to spare, and a host that was a fifth slower explains the bad runs. But the shards of the dead node also stand still for about
350 ms. Their backlog drains only with what is spare on their own node, and one node had 1.88 of its two cores in use while the other had 1.33.

## Where the worst seconds went

| cause | evidence | what was done |
| --- | --- | --- |
| Fresh pages | Young pauses took 20 to 40 ms, except that those which grew the heap took 110 to 310. | [The pages are fetched at the start](cold-start.md#fresh-pages). |
| Uneven survivors | Both orphaned shards went to one node. A second later the controller moved one, which cost it a second takeover. | Heirs are chosen evenly. |
| The compiler | It rose from 0.1 to 0.55 cores as the flush began, on branches that it had never seen taken. | [The rehearsal has a storm](cold-start.md#a-longer-rehearsal). It still takes 0.55 to 0.7 cores for 2 s when the flush comes at second 50, so this shows no gain. |
| The election | From the kill to a new worker took 60 to 200 ms. | Nothing. |
| Restoring a tracker | It took 65 ms of CPU, and up to 300 ms on a full node. | Nothing. |
| Cold code on a node that never led | There is none: each node has two workers. | |

With the heap touched beforehand and nothing else changed, the seconds of the flush after the first two had a p99 of 122 to 219 ms, against 303 to 639. Nothing was
refused, against 0.08%. That is one run each on a shared machine.

**Heirs.** A fixed random rank chose among followers with equal logs, so two shards went to one survivor half the time. Now each survivor deals out the dead node's
logs, in order, to whoever leads fewest. Logs that were taken in the last 2 s still count as the dead node's, or the second election would see another deal than the first.
A longer log still wins, as it must. Every kill that we traced afterwards ended three to three, with no second handover. We have no timing of this change by itself.
It needs an even number of workers on each node: with one each, a survivor would carry two thirds.

## One beat for ticks and frames

A report waited for its shard's tick, and then for a frame that had a phase of its own. Shorter ticks or frames would buy that time with CPU: an append costs about
1 ms over three replicas, and a frame a write for each officer. Waiting in step costs nothing. All workers now cut records at multiples of the tick on the cluster's
clock, and a frame goes out when the commits of its beat are in, or 35 ms after the beat. The tick is therefore 25 or 50 ms, and nothing in between.

| 400,000 a second, 200 officers, three alternating runs on a fully busy machine | before | after |
| --- | --- | --- |
| a local view's median, less the stream's, ms | 69, 49, 46 | 29, 32, 27 |
| the same at the 99th percentile, ms | 112, 61, 58 | 60, 54, 60 |

The tail there was the machine's. Commits were then still applied to the views once a frame. They are now applied as they come, since the thread wakes for each anyway.

The new timing made three seeds of the cluster simulation fail, and other seeds failed in the same two ways without it. A new worker could refuse a light load as overload if its log
stalled just after its first step. And the case of a rewound shard could run into the limit that it meant to avoid, so it now waits for empty outboxes.

## The views' CPU

At 400,000 a second, 200 officers cost 0.9 cores in the views' threads, against about 0.2 for writing to their sockets. Half of it is applying commits, which is four cache misses a row:
the bucket, the entry, the row and its stamp.

| change | gain |
| --- | --- |
| A short record is encoded from the tile's arrays alone, with a table for the logarithm | 0.89 to 0.99 cores became 0.79 to 0.85, in the runs above |
| Short loops fetch 96 rows' lines side by side, and a box's changes are picked without branches | 22% less, with the old and the new code on two nodes of one cluster; one run |
| Leaving plots out of the table until somebody asks for them | Not built. By the heap's counts they are under a tenth of the rows. |
| JSON numbers and ids spelled eight digits at a time | 194 to 225 ns an update, against 199 to 320, over seven pairs. The best runs were level, so it was dropped. |

What is left is mostly the misses themselves. One flat table from id to tile and slot would save one of the four.

In the end the views' threads took 0.56 to 0.58 cores at that load, though on a quieter machine than the 0.9.

## Where that leaves the targets

These are all the runs of `taskset -c 20-31 ./harbor-watch faults whole-brief --seed N` at 8cb404e, with the cheaper tracker, log and records. A second cluster ran on ten other cores of the same quiet machine.
No promise was broken.

| seed | timely reports unsaved | worst 10 s p99, ms | longest stall, ms | officers' worst 10 s p99: local, whole coast | cores |
| --- | --- | --- | --- | --- | --- |
| 9301 | **0.54%** | 699 | 531 | 871, 995 | 2.27 |
| 9302 | none | 387 | 226 | 575, 675 | 2.03 |
| 9303 | none | 257 | 235 | 363, 591 | 2.14 |

The wait is met in all three, and the refusals in two. During the first run the machine's cores waited 44 s for their host, against 1 s in the others. We did not record when its refusals came.
An earlier series, with the flush at second 50, had one seed whose flush reached 414,000 a second. It filled a survivor's two cores, and took 839 ms. So the margin is thin.

| 400,000 a second and 200 officers on 20 cores, from second 28 | p99, ms | before | the aim |
| --- | --- | --- | --- |
| the update stream | 93, 89, 95 | 120 to 125 | |
| a local view | 116, 105, 112 | 166 to 171 | 150 |
| a whole coast | 313, 309, 311 | 375 to 381 | 500 |

The stream on separate machines was not measured again.
