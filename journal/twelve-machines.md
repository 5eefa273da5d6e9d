# Twelve machines, and a zone's power cut

**The question.** Do twelve separate machines of four cores, in three zones, carry 4,000,000 reports a second through a power cut of one zone?
If not, what is the highest rate that they carry through the cut and the zone's return with every promise kept, and what limits it?
And does the brief's storm keep the third promise on separate machines, which [an open bug](bugs/late-on-separate-machines.md) doubts?

**Why one machine cannot answer it.** Twelve nodes of four cores need 48, and their load nearly as many again. On 32 cores, twelve nodes of two cores
[cost 1.22 times as much](heirs-and-the-flush.md) for a report as six did, but they shared one disk and one kernel. Nor can one machine lose only some nodes' unsynced writes.

**The guess, before any run.** No. Eight survivors have 32 cores, or 8 µs for each of 4,000,000 reports, and six nodes take 14 µs with five copies.
So they should carry about 2,000,000.

## The answer

**No.** With their screens, they carry **750,000 a second** through the cut and the return. At 1,000,000 the stream still keeps its 3 s, but screens wait up to 11 s.
With no screens they carry 2,000,000 while all are well, and again 15 s after the cut, but refuse a fifth for 40 s when the zone returns.

**No rate that we tried kept every promise.** Each run at scale showed one to ten objects twice for over 10 s, also with no fault and nothing refused.
In no run did the checker find a saved report lost or applied twice, a version that went back, or a replaced worker that published.

The guess was right for the reports alone. It forgot the screens, and took the loss for the hard part, which the return is.

## The method

The nodes are AMD EPYC virtual machines of 4 cores and 16 GiB, about 3 ms apart, with TLS, five copies and a precompiled build. Their traffic goes through tunnels that use the same cores, so it is slower than on a real network.
Such machines differ in speed by up to a factor of 2, and their hosts withheld 1 to 8 of the 48 cores. So every figure would be better on quiet hardware, and each row is one run.

The target has 16 coasts, each with 62,500 objects, 250,000 reports a second and 125 screens. Smaller loads have fewer coasts, except that 750,000 has four of three quarters the size. Each checker had 8 cores, and one coast or two:

```sh
harbor-watch check --url ... --token-file admin.token --ca ca.pem --coasts 4 --objects 62500 --rate 250000 --officers 125 \
    --scrutiny stream --seconds 170 --stagger 10 --warm-up 60 --checkers HOST:PORT,... --part K
```

Each cluster was new, and its coasts began 3 to 10 s apart. In second 75, one zone was cut off from all the others, and a second later lost its processes and every write that was not synced.
Its nodes started again in second 105, without their marks, as after a reboot. In runs 1 and 2 those seconds were 70 and 96, and the runs were 140 and 150 s long.
The disks that lose writes were small, so in runs 4, 5 and 9 the cut left its files there, and they were copied to larger disks before the start.

## Every run

Runs 1 to 6 are of ba7e2351. Runs 7 to 9 are of b59de59c, which also counts a report's wait at its sender. The shares and the stream's p99 cover the whole run, with its start. The screens' p99 begins about second 60.

| run | offered a second | screens | power cut | timely reports unsaved, % | worst 10 s p99, s: stream | screens | objects twice for over 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 4,000,000 | 2,000 | yes | **84** | **30** | **55** | **10** |
| 4 | 2,000,000 | 0 | yes | **10** | **3.0** at the start, then 2.5 | | **2** |
| 3 | Rising to 2,000,000, a coast every 20 s | 0 | no | **1.8** | 2.6 | | **1** |
| 2 | 1,000,000 | 500 | yes | **5.5** | 1.7, and **14** on one coast | **32** | **1** |
| 9 | 1,000,000 | 500 | yes | **0.23** | 1.8 | **11** | **4** |
| 5 | 1,000,000 | 0 | yes | **1.3** | 2.7 | | **2** |
| 8 | 750,000 | 376 | yes | 0.007 | 1.7 | 2.0 | **3** |
| 6 | 500,000 | 250 | yes | 0 | 0.9 | 2.0 | **4** |
| 7 | 500,000 | 250 | no | 0 | 0.5 | 1.6 | **1** |

The checker calls the latencies of runs 1 and 2 void, since its senders ran late: all of them after the cut in run 1, by up to 32 s, and two in run 2, by 2 and 12 s.
The hosts of three checkers withheld a third of their cores, so those were not used again, and run 9 repeats run 2. Before the cut, run 1 was sent in time, and saved about 570,000 a second with a p99 under 2 s.

## What limits it

**The CPU for a report.** At 2,000,000 a second with no screens, the nodes took 11.2 µs for each, and the tunnels and the rest of the system 3.8 more. So 4,000,000 would need 60 cores, where twelve have 48 and the survivors 32.
This is a profile of one zone in run 3:

| stage | share, % | µs |
| --- | --- | --- |
| Tracker | 48 | 5.4 |
| Logs, peers and hand-overs | 16 | 1.8 |
| HTTP, parsing, routing, admission | 12 | 1.3 |
| History, the table, checkpoints | 11 | 1.2 |
| Collector, compilers, timers | 8 | 0.9 |
| Encoding, alerts and the stream | 5 | 0.6 |

**The screens come first.** At 1,000,000 a second, 500 screens raise a calm cluster's cost from 15 µs to between 19 and 25. They [scatter over all nodes](bugs/screens-scatter-at-scale.md) when their own falls behind, and then each node mirrors several coasts.

**Overload wastes what there is.** Run 1 saved 910,000 a second while four to seven coasts were sending, and 530,000 once all sixteen were: 52 µs for each. On the one node that was profiled, the views took 23%.
The tracker took 21%, of which association was only a sixth, and reviews nearly two thirds. Run 3 saved four times as much, so a cluster that is offered far too much saves far less than it could. That was not traced further.

**The return costs more than the loss.** In run 5, the survivors led every shard half a second after the cut, and refused nothing. The return [made most workers start again](bugs/returning-site-restarts-workers.md).
The returning nodes were ready after 7 to 56 s in runs 4 to 9.

**The doubles** are mostly [of one kind](bugs/newcomer-at-anchor-is-live-twice.md), which needs neither a fault nor overload, only a run of over two minutes.

## The brief's storm on separate machines

**It keeps the third promise.** These are all the runs, on b59de59c, with three sites 30 ms apart. One site lost power 2 s into the flush, as above, and started again 18 s later.
The load was `check --scenario tessaly-storm --format json --officers 200 --scrutiny stream --seconds 150`. Nothing timely was refused, and nothing was lost or applied twice.

| machines of 4 cores | seed | p99 on the stream, s: whole run | worst 10 s | worst 10 s to a screen | objects twice for over 10 s |
| --- | --- | --- | --- | --- | --- |
| 12 | 11 | 0.72 | 1.3 | 1.3 | **1**, for 11 s, while the feeds were silent |
| 12 | 12 | 0.62 | 1.2 | 1.1 | 0 |
| 3 | 13 | 0.76 | 1.6 | 1.7 | 0 |

The three also ran `audit remote --storm 60000 --seconds 170 --seed 150900`, with the same cut in second 88. It found all five promises kept, with a p99 of 1.33 s and no report over 2.1 s.
But [one search of its 666 missed a track](bugs/search-misses-a-track-as-it-ends.md). Its last reads took six minutes, since it checks each of 448 alerts of a silent sensor in turn.

So the old figure of 2.8 to 3.8 s did not come back. [That bug](bugs/late-on-separate-machines.md) stays open only for its model, in which the machines differ sixfold in speed.

## Not run

The full load without screens, three copies in place of five, zones and their rules, and any rate between 1,000,000 and 2,000,000 through a cut.
