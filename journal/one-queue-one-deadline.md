# One queue, one window and one deadline

This follows [Overload](overload.md), and replaces its last two sections' gateway. `Triage` stays.

**The problem.** A body passed three queues, `UploadQueue`, `LoopLag` and `ReadingQueue`. Each had its own limits, its own idea of a flood and its own guess at pauses, and none ran beside a worker in a test.
A profile of a flood on one core showed about 70,000 rows a second being read, where 10,000 were saved. Reading, routing and refusing the rest took a fifth of the core.

## The gateway

`SenderQueues` has one queue for each sender on each event loop. `Windows` lets a sender have a fixed number of bytes under way, plus what was saved for it in about the last second. One deadline of 600 ms is the longest wait,
the longest that a body fills the window, and the silence that ends a flood. Both classes take their clock and their loop as arguments. Bodies are read on the loops, so the readers' and refusers' threads are gone.

| choice | other option | why |
| --- | --- | --- |
| A body leaves the window at the deadline, answered or not | when it is answered, as in TCP | Most requests have rows for every shard. One shard with no worker would cut the others' rate to a window every 4 s. And with answers slower than the memory, the window would shrink for good, which is how [an earlier throttle](overload-earlier.md) latched. |
| The wait is as long as that | 400 ms, as before | A body could then be shed before the first place came free, so each takeover would refuse a burst. A flood waits only until its first body is shed. |
| In a flood, the fixed part fades as answers go from 0.6 to 1.2 s | it stays | It alone took 14% of a core that three nodes share. Both runs without the fade collapsed, but the machine was slower for them too. |
| An upload that found no room, and then took longer than the deadline, asks again | it is shed | Sixteen slow uploads at once filled their window, and an idle cluster refused some. |
| `AwakeTime` has a thread that ticks | each user compares two samples | A starved machine still wakes a sleeper, so only a real stop is left out. The gateway and the lags of the picture use it. |

**What was not replaced.** `UsualRates` stays, since a window knows nothing of sensors. `Intake` keeps its own bound on gaps, because a stalled log is no pause of the process. So do `Gossip`, `FramePace`, `Reads` and `Loop`'s clock for others' silence.
The code is not shorter. The gateway's queues went from 366 lines to 380 with the clock, and asking only owners and rationing births added about 400.

## Asking only the owners

Ids now carry the areas in which their reports lie. `RepeatFinder` asks those areas' owners, and each names any other owner that it knows of, so an old map costs only time. With this check added to the cluster's simulation, 200 seeds and the lost majorities
had no saved id that its owner did not know.

A skim must now find positions. With the quick compiler alone, a line costs 145 ns to skim and 800 to read. Its first digits, looked up in a cache of tiles, brought the skim to 290, which is 7% more of the core in the largest flood.
So a body that lies in more than four areas for each shard stops looking, and asks them all. A line within 2 km of a cell's edge may ask the neighbour too.

## Births

The models of [E2](bugs/e2-flood-goes-unanswered.md), [E8](bugs/e8-overload-case-fails.md) and [F8](bugs/f8-ships-leave-screen-in-flood.md) had one cause. A birth costs 6 rows in its step and 40 in the next seconds, and all control went by the step.
Behind a gateway that sheds nine bodies in ten it is worse: no new object is heard twice, so every row is a birth, and `Demand` sees too few to close their areas.

These are the seeded rig's figures. The worker is 11 times slower in the first column, and 2, 3 and 5 times in the last, where about 8,000 known reports are sent.

| change | longest wait, s | a modest sender's refused rows | known ships' refused rows |
| --- | --- | --- | --- |
| None | 4.0 | 3,688 | 3,886, 5,111, 5,837 |
| Slow start from 8 rows, down to 1, and young water refused beyond it | 2.1 | 0 | 952, 2,275, 2,998 |
| Unmeasured areas closed too, and known water thinned last (dropped) | 1.8 to 3.1, by seed | 0 | 180, 501, 2,053 |
| In place of the refusals, a ration of births, at 70% of the spare time | 1.3 | 0 | 52, 1,631, 3,655 |
| The ration shrinks while steps are long | 0.9 to 1.3 | 0 | 0, 62, 314 |
| **It follows the steps smoothly, and needs known water (kept)** | within the test's 2.8 | within the test's 1% | not run, 129, 700 to 1,300 by seed |

A bound for each step cannot work: at 40 short steps a second, even one birth in each is six times what that worker can pay for. It also refused steady rows in young water, and failed three of `TriageTest`'s cases.
[The patch](one-queue-one-deadline.births-by-steps.patch) has it. A fixed ration found only a third of the newcomers that `TriageTest` asks for, so it also grows while steps stay short.

That version passed every test, and was bad for a cold start, which no test had. A cold worker's steps are slow whatever they hold, so the ration fell to its least, and the worker then idled for ten seconds while it paid off what it owed.
Of a new coast of 1,500 ships, 15% were shown after 15 s, against all without a ration. Births are now rationed only if the strain began with known water, and a cold worker's slow start is as it was. Shrinking the ration whenever known water lost a row gained nothing.

## Real floods

Each figure is one run of `harbor-watch flood`, plain unless it says otherwise, on three new nodes, with a flood of 10 or 12 s. The cores were their own, but the machine was full, and its speed changed by a factor of two within minutes.
*Calm* is the p99 of a second before the flood, and shows that. *Before* is the build without these changes.

| flood | build | calm, ms | saved a second, thousands | p99, s | no answer in 2 s, thousands | distress unconfirmed | least on screen, % | refused afterwards |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--objects 6000 --times 24 --more-objects`, two cores | before | 160, 181 | 20, 9.8 | 6.5, 2.8 | 1,267, 2,107 | 0, 0 | 96.8, 89.6 | 1,507, 1,476 |
| | windows alone | 192, 301 | 30, 13 | 2.1, 4.5 | 252, 1,056 | 0, 0 | 92.0, 92.0 | 1,419, 0 |
| | and the ration: the first, the last | 241, 313 | 18, 16 | 2.4, 3.1 | 564, 533 | 0, 0 | 97.6, 97.9 | 277, 1,524 |
| `--objects 3000 --times 45`, one core | before | 242, 911 | 17, 5.2 | 2.5, 3.1 | 357, 747 | 0, 0 | 94.9, 97.4 | 0, 0 |
| | both | 215, 643 | 17, 8.0 | 2.2, 2.4 | 112, 553 | 0, 0 | 91.2, 97.1 | 538, 671 |
| `--objects 3000 --times 95`, one core | before | 148, 190, 254, 333 | 10, 15, 4.6, 3.7 | 3.2, 2.2, 18, 11 | 2,020, 320, 4,996, 5,082 | 1, 0, 63, 68 | 93.7, 98.8, 87, 78 | 109, 0, 107,789, 183,200 |
| | windows alone | 162, 154, 299, 321 | 17, 14, 3.9, 2.2 | 2.6, 2.2, 19, 7.5 | 1,029, 415, 4,899, 5,078 | 0, 0, 18, 70 | 98.9, 98.8, 85, 73 | 0, 0, 134,799, 269,690 |
| `--objects 3000 --times 60`, one core, with the Java client | before | 295 | 23 | 2.9 | 2,125 | 0 | 99.1 | 122 |
| | both | 279 | 40 | 4.5 | 803 | 0 | 99.1 | 2,863 |
| | and a binary byte counts as three | 349 | 32 | 2.6 | 844 | 0 | 99.2 | 472 |

So answers come sooner, and the largest flood is decided by the machine. There an ordinary load takes 55% of the core, and receiving and skimming 270 bodies a second about 30%. Once answers are late, new connections take 9% more.
Nothing in that profile is over 7%.

## A cold cluster

Four new nodes on three cores were sent 45,000 reports a second in JSON, by `harbor-watch check --objects 20000 --seconds 30`. Each figure is one run, and they differ more than the builds do. So nothing here is shown to be mended, or to be no worse.

| build | p99, s | refused, % | longest stall, s |
| --- | --- | --- | --- |
| 0.9.0 | 4.4, 1.1 | 29, 0 | 4.1, 0.6 |
| Just before these changes | 2.6 | 18 | 3.2 |
| Windows and the first ration | 2.5, 1.8 | 23, 15 | 2.2, 1.7 |
| And other nodes' lag heeded | 12.7, 1.8 | 48, 19 | 4.4, 2.6 |
| And no ration for a new coast | 7.2 | 37 | 4.0 |

Every run that broke the promise had a stall of 4 s or more, which is the router's deadline. We guess that its 503s put [rows in doubt](bugs/e10-report-in-doubt-saved-late.md), which were then sent until they were saved. What stalls was not traced.

A worker also ignored other nodes' lag in a new cluster, since it took its first load for the usual one. It now heeds it for up to a minute. Only a model shows the gain, since these four nodes were equally starved.
