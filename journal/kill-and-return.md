# A kill, a return and a cold start: where the storm's worst seconds go

**The problem.** Once the yardstick's senders went back to a restarted node, 0.14.0's storm had a worst 10 s p99 of 1 to 1.8 s. The aims were 150 ms, a returned node that leads its share within 20 s, and a new cluster that refuses nothing.

All runs are of `yardstick storm`, with three nodes on six cores of a 32-core AMD EPYC virtual machine. Other work ran on its other cores, and a CPU second did up to a quarter less in the later runs, so only runs of one seed compare.
We sampled each thread's CPU every second, kept every 13th report's latency, and in some runs profiled at 2 ms or logged each step of a new worker.

## The result

| seeds 201, 202, 203, in turn | 0.14.0 | now |
| --- | --- | --- |
| Worst 10 s p99, ms | 1,559, 1,799, 1,007 | **363, 497, 795** |
| The same in the first 10 s | 95, 92, 215 | 146, 125, 132 |
| Around the kill | 354, 568, 550 | 362, 496, 795 |
| From the return on | 1,558, 1,792, 1,005 | 115, 127, 309 |
| Refused, % | 0.15, 0.57, 0.11 | none |
| The returned node leads its share after, s | 24.7, and twice not in the 25 s left | 17.2, 21.9, 25.1 |
| A healthy node was called slow | twice | never |
| Reports a CPU second, with the starts | 44,700, 36,000, 35,700 | 40,200, 33,500, 32,800 |

"Now" is 896d7e15. In its last run the host withheld 4 CPU seconds. With the longer rehearsal and the dropped patch below, the same seeds gave 383, 465 and 531 ms, and 18.6, 20.2 and 23.3 s.
**The return no longer shows in the latency, mostly because [its port opens warm](bugs/cold-port-takes-senders-back.md). The kill is as it was, so 150 ms is missed. The 20 s are met only on a quiet host.**

## The kill

The killed node ran two workers, in a flush of 400,000 reports a second. These are the milliseconds of one run, with each step logged, and with the patch that is dropped below.

| phase | the smaller shard, 20,000 rows | the larger, 39,000 | the least | why |
| --- | --- | --- | --- | --- |
| Its sockets close | 67 | 67 | 0 | Linux closes a killed process's files last, after its 2.9 GB are freed. In other runs it took 58 to 126. |
| The election | 3 | 3 | 1 | One fsync and two round trips |
| The table takes the commits that it had kept unread | 32 | 75 | 0 | Up to 6 s of them, which spares every standby that work |
| The first steps, which read tracks one search at a time | 31 | 64 | | |
| The other tracks are read | 80 | 95 | 20; 39 | 2.5 to 3 µs a row, for a floor of 1 |
| **Until the first full step** | **213** | **304** | **21; 40** | |
| The backlog is gone | 560 | 950 | | The larger serves 215,000 a second, and is offered about 175,000 |

In a profiled run, the survivors computed for 88% of the six cores' time in the 340 ms after the election. Their shards' threads took 43% of that, the compilers 22%, and HTTP 18%, some of it for the senders' new connections.
The other four shards' reports waited up to 170 ms, for their senders and their reader to leave the dead node.

**What stands in the way.** A hundredth of the worst 10 s is about 17,000 reports, which those two shards get in 100 ms. So the p99 is the stall itself, and draining the backlog faster cannot lower it.
For 150 ms the first full step must come about 130 ms after the kill, and the closing of the sockets takes half of that. Only a standby that already had its tracks would do, at [three times the memory](takeover.md).

| what failed | worst 10 s p99, ms: without; with |
| --- | --- |
| [No reviews for a successor's first 500 ms, and all tracks read after a quarter as many reports](reports-first-in-a-takeover.patch). One profile had 75 of the first 260 ms in reviews. | 431; 411, then 363; 383, 497; 465 and 795; 531. The last three also had the longer rehearsal, and the 795 a busy host. |
| No speculation by the compiler. A takeover throws 30 to 45 optimised methods away on each survivor. | 257; 361, in one pair |
| Compilers at nice 10 once a node is warm | 293 with, in one profiled run, which is within the others' range |

Keeping the heir's table current was not built. It would save 30 to 75 ms, and cost that work every few seconds, for good. Silence is not waited for after a kill, so no timeout was touched.

## The return

Seconds after the process was started. The first two columns are of one seed, and the first was profiled. The second had the longer rests of the heap's thread that are described below.

| until | before | after | a heavy load, before | after | the least, and why |
| --- | --- | --- | --- | --- | --- |
| Its peers hear it | 2.4 | 0.8 | 1.3 | 1.3 | 0.7: the JVM's start |
| Its logs are open | 6.0 | 1.3 | 1.6 | | 1.0 |
| It has caught up and rehearsed its port, and opens that | 7.4 | 5.4 | 5.9 | 7.8 | 4: about 16 CPU seconds, on the four cores that the storm leaves |
| It has warmed up | 13.4 | 10.9 | 21.4 | 16.8 | 8: about 16 CPU seconds more, two thirds in compilers |
| Its first worker | 20.0 | 12.5 | 27.6 | 18.1 | 8 |
| Its second | 23.1 | 15.5 | 30.6 | 21.2 | 10.5, after the first one's trial |

The heavy load is 225,000 a second in binary and 750 officers, on nodes of two cores each in three sites. There the returned node was computing on both its cores until it had rehearsed.

| cause | cure | gain by itself |
| --- | --- | --- |
| The thread that fetches the heap's pages holds a lock that every mapping of memory needs. On a host that is slow to supply pages, opening the logs took 3.5 s for 0.2 s of CPU. | It rests between calls | Logs are open after 1.3 to 3.8 s, against 4.1 to 6.0 whenever the host was slow |
| The node waited up to 20 s for idle compilers, which under a load never are. The rehearsal had no limit, and once took 134 s. | 9 s for both, unless the rehearsal itself takes longer. That ends after 60 s. | 6.5 s at the heavy load. The two handovers' p99 was 255 and 367 ms, against 363 and 321. |
| The controller waited 5 s more, for a warm-up that was over | The time in which it stood by counts, unless another node is still starting. A node that has only woken waits as before. | 5 s |
| [A neighbour was called slow](bugs/returning-node-starves-its-neighbour.md) | A start on the same machine is excused | Up to four handovers |

Resting for as long as each call had taken was tried first. Catching up then met pages that had not been fetched, and paused for up to 200 ms. The rest is now 1 ms, and such pauses, of up to 330 ms, still come while the node has no worker.
Touching the pages from Java would take no such lock, but would crash the node if the range were ever not the heap's.

**A fixed 9 s was wrong for a node that is short of CPU.** With six nodes on three cores, a returning site rehearsed for 25 s, and was handed workers with its compilers' queues still full. Those shards stalled for 11 s, and the worst 10 s p99 was 4.9 s,
against 1.4 s on 0.14.0. So the compilers now get twice what the rehearsal has overrun. That gave 2.1 s with 0.3% refused, against 1.2 s and none before any of this, in one pair. The overload's rules changed between those builds too.

In one run of the national service, with the fixed 9 s, the returned nodes opened their ports after 19 and 21 s and had warmed up after 30. They seem to have led no shard after 40 s, which is not traced.

**What stands in the way.** What is left is computing: about 32 CPU seconds of catching up, rehearsing and compiling, on whatever cores the load leaves.

## The cold start

The storm's first 10 s refuse nothing. Nor did a stand-in for the national service: three nodes of two cores in three sites, at up to 1.5 times its load for each core. At twice that load it refused 0.04%, and the load generator was short of CPU.
So we went by CPU. At 1.5 times, the first 10 s took 39 CPU seconds: 15 in shards' threads, 10 in compilers and 5 in views. Over four fifths of all compiling had been done before `ready`.

Of the bytecode that was optimised under load, half had a profile but was never called in the rehearsal, a quarter had no profile, and a quarter had been thrown away. No class had over 4%, but two subjects were missing whole: **zones and screens**.
The training now has zones, and the rehearsal has zones, ten screens and the real update streams.

| the stand-in at 1.3 times, with 3,000 zones; two pairs | before | after |
| --- | --- | --- |
| Compilers in the first 10 s, CPU seconds | 14.1, 15.2 | **11.5, 11.1** |
| CPU for a report, µs | 25.7, 28.3 | **24.0, 24.6** |
| Worst 10 s p99 to the stream; to a screen, ms | 1,431; 1,391 and 647; 791 | 1,207; 1,503 and 527; 691 |
| CPU before the load, seconds over three nodes | 81, 76 | 83, 85 |

The national service itself then refused 12 and 21% of its first 10 s, against 27%, and its compilers took 11.0 µs a report for 13.9. Zones were made cheaper meanwhile too.

It costs a new cluster up to 3 s before it is ready, and gains nothing where there are no zones or screens.

`AOTCompileEagerly` was tried once more, now that the training's classes are initialised. It took 10 CPU seconds more before the load, and none less under it. Compiling without speculation spared nine tenths of the methods that are thrown away,
and hardly a compilation. What is left is flat, and most of it needs real sockets, logs and a coast of full size.

## Other faults, afterwards

These are one run each of `harbor-watch faults --objects 3000`, precompiled, on nine cores. `hand-back` stalled for 108 ms. `reboot-all` stalled for 3.7 s and saved everything; nothing was done for it but the heap's rests.

**`starved` failed.** Its timeline and logs put the victim's giving up of its workers 7 to 10 s into the starving, where the case allows 3. Everything was saved, with a worst p99 of 0.3 s.
No node was starting then, so the new excuse should have played no part. The case was not run again, nor on 0.14.0, so the cause is not known.
