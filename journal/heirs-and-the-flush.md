# What a lost site costs in a flush

**The problem.** At 3e3c7f52 the yardstick's national service refused 2 to 8% on a quiet host, and 27 to 43% on a busy one. The survivors' cores were only four fifths busy, so work alone did not explain it.

**What found the causes.** A temporary build counted, for each 0.1 s, what each worker was offered, took and kept waiting, what the clients resent, and how long a moved view took to start.
The full-size runs were on a 32-core AMD EPYC, and the profile on a Xeon. The site freezes in second 62, and the elections end 0.6 s later. The four shards that were taken over then caused nearly all refusals.

| cause | how it showed | cure |
| --- | --- | --- |
| Each node ranked the heirs by the logs that it hosted, and knew nothing of sites | In all seven runs one survivor got two shards and another none | `Heirs` plans them ahead, from all workers and sites. The shares were even in eleven of twelve runs. |
| The controller was lost with its site, and the next had not seen the takeover | It handed a shard over again after 1.6 s, and that shard's p99 was up to 17 s. It also gave cells to new workers, which looked idle. | A new controller, like any new worker, is left alone at first |
| The client doubled its patience when the first node fell silent | It resent to the second, and at a twentieth of the load the p99 was still 1.2 to 1.4 s | A request keeps the patience of its start |
| The client learnt of a new worker up to 0.7 s late | A third of all rows crowded through one node for 2 s | It asks every 50 ms after a failure, and routes name a worker from its election. Alone, this showed no gain: 12.6% against 12.0. |
| The heap grew inside collections | A third of the collector's CPU was page faults. Pauses of up to 320 ms came every 0.7 s. | Four cores get a fixed heap |
| A new worker read its tracks one search at a time, and had no snapshots for late plots | For 1.5 s a report took it 25 to 40 µs, against 5 | [The tracker](tracker-lane.md) reads them at once, and runs its first snapshot back |
| It took that pace for its capacity | It thinned its water for 5 s more | Its first 2 s foretell nothing |

## The heap

Each row is one run of 3e3c7f52, in this order. The pauses are those of a survivor in seconds 60 to 72. A node held 3 GB when calm, and up to 4.8 after the flush.

| heap, young generation | pauses | their mean; the longest, ms | µs a report | refused, % |
| --- | --- | --- | --- | --- |
| Growing to 6 GiB, 768 MiB | 15 to 17 | 92; 274 | 18.5 | 8.2 |
| **Fixed at 10 GiB, 3 GiB** | 2 to 6 | 77; 131 | 16.2 | 2.9 |
| ZGC, fixed at 10 GiB | | | 18.9 | 6.0 |
| Fixed at 9 GiB, 2 GiB, promoting after one collection | 4 to 7 | 62; 133 | 18.0 | 9.1 |

Runs of one build differ by as much in what they refuse, so only the pauses are sure. Scanning cards is a fifth of a pause, so concurrent refinement could save little there. It stays off, and was not timed again.

## All together

These alternate 3e3c7f52 with 7e870d19, which also has that day's cheaper tracker, HTTP and records. The command was `yardstick national --window 40`. No run lost or doubled a report.

| build | CPU that the host withheld, s | refused, % | worst 10 s p99 to a screen, ms | µs a report |
| --- | --- | --- | --- | --- |
| Before | 109 | 43.0 | 7,135 | 32.5 |
| After | 67 | 6.9 | 3,775 | 16.6 |
| Before | 1 | 6.1 | 2,207 | 17.0 |
| After | 1 | 0.10 | 1,839 | 13.7 |
| After, with `--zones 10000 --window 60 --return-at 72` | 15 | 13.4 | 3,247 | 25.9 |

Three runs of a build in between, without the tracker's cure, refused 11.7 and 2.0% on a busy host, and 0.05% on a quiet one, with the site's return.

**Twelve nodes** of two cores took 29.0 µs a report, and six took 23.7, which is 1.22 times. Each node had 25,000 reports a second and 83 screens, in three sites. That is one pair of `load.Load --warm 50 --window 15`.

## What is left

The aim of 750 ms is missed, and with zones so is that of 0.1% refused.

- **A successor barely outruns the flush.** It begins 1 s behind, and one thread of the four still kept reports waiting 1.6 s after 6 s. With the 0.6 s of the election, that is the p99.
- **A moved screen waits 0.85 s** for its first picture, after the 0.5 s in which it gives its node up. The snapshots and the barrier both queue behind those successors. A second home that already mirrored the coast would save the snapshots, at twice the rows.
- **Zones** add about 3 µs a report, which is all the survivors' slack. At a tenth of the size their profile was flat: two fifths is `Docket.take`, and half of that is judging. `zones.ZoneCost` overstates them,
  since its steps of 14,000 rows use up the rules' budget, and a third of its time then goes on the queue.
- **The cold start's false alarms are remembered for a minute.** That is the likely reason why the elections took 1.1 s in four of the nineteen runs.
- **While the site catches up,** commits took up to 0.7 s for about 15 s, and the median report 0.3 s. That is not traced. All nodes shared one disk.
