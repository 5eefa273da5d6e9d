# Why a new national cluster's first seconds were late

**The problem.** In [the yardstick's national service](cost-of-0.14.0.md#after-the-second-redesigns), the first 10 s had a p99 of 3.6 to 7.6 s, against 1.9 to 2.8 s for 0.13.0.

**The wrong guess** was the worker: that one which does not yet know its pace promises too much. A temporary build logged every step. With 300,000 reports a second on three cold nodes of two cores, the first 10 s refused 18%,
and all but 13 of the 2.3 million saved reports were in time, apart from sensors' own repeats of refused ones. The pace was left as it is, and so was the fixed heap, which was not timed by itself.

**What found the causes.** The load then sorted each late report by where it had waited: before the client had it, before its last attempt, or after its acknowledgement. There were three.

| cause | how it showed | cure |
| --- | --- | --- |
| The load began late. It fixed its start 4 s ahead, and then opened its timed screens one after another. Lateness before the measured seconds was not counted. | At full size a million reports were over 3 s late, and no request had taken the client 2.9 s. On eight cores the screens took 8.7 s. | The start is fixed once the screens are open, and the load says how late it was in its warm-up. |
| A resent report got its 2.85 s anew. A cold node is silent for 250 ms now and then, and the client then sends all that is under way again. | 14,000 reports had waited up to 2 s at the client, and then 2 to 3 s more for their worker. | The client says how long they have waited, in `Harbor-Waited`, and the worker counts that. |
| The client took a cold overload for [an outage](backlog-after-an-outage.md). Every answer came to a request that it had given up, and those did not count. | Workers were refusing within 2.5 s, yet 300,000 reports were offered again as a backlog, and saved up to 19 s late. | A late answer counts too. |

The first is most of the regression. The reports that had piled up came all at once, which also explains most of the refusals. Why the screens open more slowly than on 0.13.0 was not measured. [A home that declines](screens-by-area.md) is the likely cause.

## The wait at the sender

| choice | other option | why |
| --- | --- | --- |
| The client tells the wait | it shortens [the deadline](deadlines.md) of a resend | A slow takeover would then cost reports even at a light load. Only the worker knows whether a refusal helps anyone. |
| It counts only toward the 3 s | it is added to the wait at the gateway | That wait is also the lag that the controller acts on. One feed on a bad link would make its shards look slow. |
| At most 2 s of it count | all of it | A worker with no queue would refuse what a broken link had held up. |
| A request tells its youngest report's wait | its oldest's | No report is refused for another's wait. |

## The runs

Six new nodes of one core took four coasts, with 100 screens, on a busy Xeon. Each figure is one run's worst 10 s p99, in seconds.

| reports a second | before | the wait counts | and late answers too |
| --- | --- | --- | --- |
| 200,000 | 3.7 | 2.1 | |
| 280,000 | | 16.4 | 2.4, 1.7 |

These are the first 10 s of `yardstick national` on a 32-core EPYC. No run that gave a result lost or doubled a report.

| build | the load | CPU that the host withheld, s | p99, s | refused, % |
| --- | --- | --- | --- | --- |
| ba7e2351 | begins late | 117, 110, 25 | 11.6, 4.3, 4.0 | 42, 26, 19 |
| With the two cures of the product | begins late | 75, 2, 5 | 6.5, 5.5, 4.4 | 45, 37, 27 |
| **The same** | **mended** | 80, 81 | **2.2, 2.0** | **3.6, 0.3** |
| The same | mended, but 1.6 s late for want of CPU | 171 | 3.4 | 27 |
| 0.13.0, with the new client | mended | 30 | 3.8 | 51 |

The last three rows did not alternate. Five more runs are void, since the host withheld 500 to 1,200 s, and the load ran 2 to 25 s late. This build's three had a p99 of 12 to 24 s, and 0.13.0's two had 6 and 8 s.
[That is left open](bugs/cold-cluster-is-late-on-a-starved-host.md).

The first two rows alternated, and went on through the loss of a site. From second 35 on they refused 14 and 0.7% before, with one run void, and 2.1, 0.4 and 0% after. So the cures show no cost in a takeover.
The storm with its kill refused nothing in its one run, with a worst p99 of 467 ms.

## A calm screen's wait

In `yardstick rate` it rose from 81 to 88 ms to 93 to 103. By reading, all 200 screens of the one coast now go to one node, whose budget of 5,000 frames a second gives each a frame every 50 ms, not every 25.
[A patch](late-in-a-cold-overload.frames.patch) lets the budget grow to 10,000 on an idle node, which should cost a tenth of a core. Three pairs at 150,000 a second had 83, 111 and 185 ms without it, and 87, 110 and 74 with it.
The host withheld too much for that to show anything, so the patch was left out.
