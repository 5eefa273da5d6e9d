# Overload: admit by the whole path

This is the design since 0.6.0. [Earlier attempts](overload-earlier.md) has the controllers that it replaced, and what they taught. The gateway has since been [replaced](one-queue-one-deadline.md), and so has [the worker's control](one-deadline.md).

**The problem.** 0.5.0 watched only the workers' queues. A sender that posted plain JSON and heeded no header left reports waiting in
sockets and before readers, for up to 55 s, while the shards' lag stayed under 2.4 s. Our own client hid this, since it refused rows
itself. When overload was noticed, closing areas left 60% of the ships on the screen, and nobody was told. The client and the gateway
refused distress with the rest: 55 of 200 fixes in one case. The tests could show none of it, as their tracker only took time for each row.

## The choices

| choice | other option | why |
| --- | --- | --- |
| `Triage.plan` is a pure function of what is offered, what the worker serves and the delay | a level that the delay steers | A level adds up, so it can latch, and must be walked back when the flood ends. A plan is open again as soon as demand fits. |
| A client sends one in 32 of the rows that it could refuse | the worker guesses what is withheld | Demand is then measured alike for senders that heed the header and those that do not. |
| Sensors are thinned by how often they report an object | all by the same share, or the loudest first | A stuck sensor goes first and a usual radar last, with no rule for either. The harbor's radar is loud, and must not be slowed for that. |
| Bodies are read off the event loops | read as they come | A loop that parses cannot also refuse or publish in time. |
| Thinning is done by the worker, after the search for repeats | at the gateway, for less CPU | A gateway must [ask](bugs/b2-repeat-refused-as-overload.md) which rows are repeats, and knows nothing of the water. |
| Senders share rows | they share time, by a learnt cost for each | That cost was one of the six loops, and the one that most often went wrong. Two floods of unequal cost now share unequally. |
| A worker takes fewer steps while its node is behind with encoding updates | count that lag in the delay alone | It acts at once. No reader's own pace counts, so a slow one cannot close ingest. |
| What is known is read from committed tracks | the order in which areas were first heard | It survives a takeover and a move of cells. |

## What went wrong on the way

Each figure is one run of `harbor-watch flood`, with three nodes on two cores unless it says otherwise.

- *The event loop still fell behind* when three nodes shared one core. It got a twenty-fifth of that core, and spent it on listing refused
  lines, whose wait then had them refused too. Of 201,000 a second 2,700 were saved, at a p99 of 42 s. A loop that is 250 ms behind now
  refuses bodies unread, and long lists are written on another thread. Together these gave 26,000 and 2.4 s.
- *Taking the client's window out* let one collection put 600,000 rows in doubt, and they were sent again for 28 s. A late answer
  to the first attempt now ends the doubt, which with smaller changes took p99 from 26 to 1.7 s. The window was put back as well.
- *Advice that lapsed after 0.7 s* let the whole flood in again whenever a starved node answered more slowly than that.
- *We credited a birth with 15 rows of capacity.* Most of its cost comes in the next seconds, so capacity seemed five times what it was, and
  too little was closed. It is credited with 4.
- *An idle worker kept an area closed for 20 s.* Rows over busy time is a gloomy measure when each step is mostly fixed cost. With a short
  queue, areas now open whatever the estimate says.
- *A cold worker's pace foretold an overload* that compiling then cured, and a new cluster at 400,000 a second refused 2 to 4%. Only its real wait
  counts now. Of two later runs one refused nothing, and one, whose queue did reach 2.2 s, refused 5%.
- *The same patience cost up to 5 s after a handover in a flood*, so the successor of a strained worker starts strained.
- *A radar with no scan numbers doubled its ships*, by up to 100% in the tests' rig. The tracker takes plots within a third of a period for different
  objects, and both a faster antenna and skipped spells make that period too long. A strained worker now tells it to doubt periods, which left no double
  down to a turn of 40 ms. Nothing else is told: with misses no longer charged, an earlier trial kept its doubles alive.
- *A new worker's first small steps* looked like overload in the cluster's simulation. Nothing is refused now unless a step has left rows behind.

## Where it stands

Commit e90ea94, on 8-core AMD EPYC virtual machines, with the checker on the cores that the nodes did not have. Each row is one run of
`harbor-watch flood` on a new cluster, with a flood of 30 s. Rates are in thousands a second. No sender ran over 1 s late.

The first table has three nodes on one core, so that one checker can offer ten times their capacity. It is `--objects 3000 --times N`. The best steady
rate was only bracketed: about 67 for the Java client, and 56 for plain JSON.

| sender | N | offered | saved | p99 on the stream, in views, s | no answer in 2 s | distress unsaved | least on screen | long doubles | refused afterwards |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Java | 17 | 100 | 65 | 2.8, 2.3 | 7% | 0 | 99.8% | 1 | 0 |
| Java | 34 | 199 | 75 | 2.2, 1.9 | 10% | 0 | 99.8% | 1 | 0 |
| Java | 110 | 644 | 102 | 2.0, 1.8 | 4% | 0 | 99.8% | 1 | 0 |
| plain | 14 | 82 | 33 | 4.5, 4.3 | 9% | 0 | 99.8% | 0 | 5,574 |
| plain | 28 | 164 | 16 | 7.7, 4.0 | 13% | 0 | 99.1% | 0 | 0 |
| plain | 95 | 557 | 10 | 30, 9.5 | 47% | 12 of 630 | 81.5% | 2 | 95,797 |

The second has three nodes on two cores, and `--objects 6000 --times N`. With `--more-objects` they take about 100 steadily, and the share on the
screen is of the first coast.

| sender, and flood | N | offered | saved | p99 on the stream, in views, s | no answer in 2 s | distress unsaved | least on screen | long doubles | refused afterwards |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plain, reports | 20 | 228 | 154 | 1.0, 1.0 | 0 | 0 | 99.7% | 0 | 0 |
| plain, reports | 38 | 432 | 124 | 3.1, 2.2 | 5% | 0 | 99.8% | 1 | 0 |
| Java, objects | 12 | 144 | 92 | 1.1, 1.2 | 0 | 0 | 99.4% | 0 | 0 |
| Java, objects | 40 | 477 | 44 | 3.9, 3.3 | 8% | 0 | 97.4% | 0 | 0 |
| plain, objects | 6 | 73 | 56 | 1.3, 1.3 | 0.4% | 0 | 99.8% | 0 | 0 |
| plain, objects | 12 | 143 | 41 | 3.3, 2.4 | 14% | 1 of 720 | 98.4% | 0 | 0 |
| plain, objects | 40 | 477 | 11 | 6.5, 5.6 | 17% | 2 of 680 | 92.4% | 1 | 30 |

Once a successor started strained (dd76bc6), the rows with N of 17 and 14 had a p99 of 1.6 and 1.7 s, and four runs with N of 38 had 1.8, 1.9, 2.7 and 5.0 s.
Those four also had 3 to 12 long doubles. The ones that were looked at were false fast tracks, kilometres from the ship that fed them. The tracker had changed
between the two builds, and the cause was not traced.

With all eight cores, `tessaly-storm` refused nothing for overload, at a p99 of 89 ms. A new cluster took an ordinary day in JSON with no refusal.
Beside a stuck sensor at 100,000 a second, an ordinary feed of 150,000 lost nothing.

## The stall on two cores

The tables above were made with one event loop for each node. The outside audit's flood (450,000 a second in bodies of 1,000 lines, a timeout of 3 s and
one retry) stalled three such nodes on two cores. We guessed that the search for distress filled the loops. A profile gave it only about a tenth of their
samples, and the rest was spread over HTTP and new connections.

The kernel's `schedstat` showed the cause. In 30 s the three loops ran for 10 s and waited for a core for 70 s. The kernel shares time among threads, and a
node has six workers, two compilers and its links beside its one loop. With a ninth of a core, the loop fell 3 s behind. Every request was then sent twice,
on new connections, and the loop never caught up.

So every node now has four loops, as one with eight cores already had. The search for distress also compares bytes, where it made a string and ran
a regular expression for every fix. Each row is one run of the audit's flooding client on a new cluster, beside a storm of 3,000 objects.

| build | answered after 2 s or never | longest pause of a stream, s | beacons' requests unanswered | last refusal or timeout after the flood, s |
| --- | --- | --- | --- | --- |
| one loop, one node profiled | 99% | 11.4 | 1,632 of 1,634 | 13 |
| one loop | 98% | 5.9 | 1,565 of 1,593 | 5.2 |
| four loops | 5.2% | 0.7 | 1 of 864, and 17 got 503 | 0.4 |
| four loops and the plain search, one node profiled | 0.9% | 0.8 | 0 of 846 | 0.4 |
| the same, and no search for a sender that has gone | 0.4% | 0.3 | 0 of 846 | 0 |

The whole audit, with its other clients and readers, still fails this check: 266 of 14,093 requests had no verdict in 3 s, where 90% had none before.
Accepted reports of the flood had a p99 of 2.0 s, refusals ended 2.0 s after it, and its ships all stayed on the screen. That is one run.

What four loops cost a small node on an ordinary day was not measured. Pausing a flooding sender's sockets was not tried, since its distress would wait in them too.

## On starved nodes

These runs were for 0.8.0, on a virtual machine with two to three times as much work as cores. Its cores did about a third of their usual work, and runs differ widely. Each row is one run of
`harbor-watch flood --plain` on three new nodes. In a run marked *void* the sender itself ran over 1 s late, which adds to the p99. [E7](bugs/e7-cold-cluster-is-late.md),
[E2](bugs/e2-flood-goes-unanswered.md) and [E3](bugs/e3-accepted-reports-late-in-flood.md) explain the changes, each of which is on top of those above it.

| `--objects 6000 --times 12 --more-objects`, two cores, 141,000 a second | saved a second | p99 on the stream, in views, s | no answer in 2 s, thousands | distress unconfirmed | least on screen |
| --- | --- | --- | --- | --- | --- |
| 0.7.0 | 885 | 4.7, 6.9 | 1,124 | 16 | 15% |
| The quick compiler alone | 19,800 | 1.7, 1.6 | 111 | 0 | 97.8% |
| The port rehearsed, and repeats sought | 17,300 | 2.5, 5.0 | 1,436 | 0 | 95.0% |
| | 13,500 | 3.0, 4.7 | 1,944 | 1 | 95.3% |
| | 14,600 | 3.1, 5.0 | 1,137 | 5 | 94.8% |
| No step beside a slow one, and births weighed (both dropped) | 5,100 | 3.8, 7.8 | 2,159 | 13 | 89.1% |
| Slow start, and epochs in submissions | 27,600 | 2.2, 2.8 | 591 | 0 | 99.0% |
| Room for code, and bodies let go | 11,400 | 3.5, 3.9 | 890 | 0 | 97.6% |
| Three collectors, and giving way to views | 12,700 | 1.9, 4.4 | 656 | 0 | 98.7% |
| | 8,400 | 1.9, 2.8 | 1,147 | 0 | 89.1% |

The second row has the fewest slow answers. It may have met a quiet spell, but a true refusal does wait for every shard, where the old 429 waited for nothing.

| other floods | cores | build | saved a second | p99 on the stream, s | distress unconfirmed | least on screen |
| --- | --- | --- | --- | --- | --- | --- |
| `--objects 6000 --times 38`, void | 2 | 0.7.0 | 23 | 64 | 312 of 485 | 14% |
| `--objects 3000 --times 60`, void | 2 | before bodies were let go | 3,300 | 19 | 68 of 441 | 79% |
| the same, void | 2 | after | 21,700 | 5.8 | 0 | 95% |
| `--objects 3000 --times 45` | 2 | 0.7.0 | 1,800 | 20 | 40 of 541 | 84% |
| the same, void | 2 | with room for code | 24,500 | 2.4 | 0 | 99.5% |
| the same, void | 2 | last | 24,800 | 3.4 | 0 | 97% |
| `--objects 6000 --times 40 --more-objects` | 2 | last | 5,000 | 8.2 | 0 | 86% |
| `--objects 3000 --times 45` | 1 | with room for code | 2,900 | 7.8 | 1 of 511 | 42% |
| `--objects 3000 --times 95`, void | 1 | 0.7.0 | 0 | | 439 of 453 | 0% |
| the same, void | 1 | last | 427 | 43 | 241 of 481 | 59% |

The floods of reports that the nodes survived also had 1 to 9 long doubles, as [before](bugs/ships-doubled-in-deep-overload.md).

## The gateway takes turns

These runs came after 0.8.0. The nodes and the sender had cores of their own, but the rest of the machine was full for most runs, and not for those of 0.8.0. Each figure is one run of `harbor-watch flood --plain`, with a flood
of 15 or 20 s. Most clusters had more cores until they were ready. [C4](bugs/c4-json-swamps-event-loops.md), [E7](bugs/e7-cold-cluster-is-late.md) and [F8](bugs/f8-ships-leave-screen-in-flood.md) explain the changes.

| `--objects 3000 --times 95`, one core, 540,000 a second | saved a second, thousands | p99 on the stream, s | distress unconfirmed, of about 550 | least on screen, % |
| --- | --- | --- | --- | --- |
| 0.8.0; the first two void, the second with a profiler attaching | 5.5, 0.3, 4.2 | 4.5, 40, 4.8 | 2, 244, 0 | 97, no view, 95 |
| A tick of 100 ms, paced reading and usual rates | 0.9 | 46 | 320 | no view |
| A cheaper skim, with four loops and with eight | 0.9, 1.2 | 45, 30 | 276, 189 | no view |
| Bodies wait in their sockets | 3.5 | 18 | 36 | 86 |
| No usual rate for a sensor that floods; the second void | 22, 3.4, 5.5, 26 | 2.6, 7.7, 19, 2.4 | 0, 24, 42, 0 | 99.4, 92, 96, 99.5 |
| **A wait in the sockets also paces reading (kept)** | 18, 20, 17 | 2.4, 2.2, 3.2 | 0, 0, 2 | 99.5, 98.2, 99.5 |
| The same with a tick of 50 ms (dropped) | 8.8, 3.8, 4.3 | 2.5, 19, 19 | 0, 75, 49 | 91, 94, 88 |

A p99 near 19 s is probably the checker's. It dates a report of unknown outcome from its first sending, and the simulated sensors send some again much later.

| other floods | cores | build | saved a second, thousands | p99 on the stream, s | distress unconfirmed | least on screen, % | refused afterwards |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--objects 3000 --times 45` | 1 | kept | 9.3, 22 | 2.9, 2.2 | 14, 0 | 97.8, 99.6 | 62, 0 |
| `--objects 6000 --times 40 --more-objects` | 2 | 0.8.0 | 13 | 2.1 | 6 | 88.9 | 50,026 |
| | | earlier steps | 23, 18, 36 | 1.5, 1.6, 1.3 | 0, 0, 0 | 99.3, 98.3, 99.6 | 1,347, 2,095, 141 |
| `--objects 6000 --times 12 --more-objects` | 2 | 0.8.0 | 26 | 1.3 | 0 | 99.2 | 0 |
| | | kept | 43, 51, 81 | 1.7, 1.4, 1.3 | 0, 0, 0 | 99.5, 99.5, 99.7 | 818, 31, 443 |
| | | a tick of 50 ms; the first void | 15, 32, 34 | 9.5, 1.5, 1.4 | 0, 0, 0 | 97.0, 99.3, 99.7 | 94, 0, 0 |

So the longer tick seems to cost something: under 1% of an ordinary load is still refused for up to ten seconds after a flood of objects. We guess that these are late reports, which a strained worker refuses after half a second.

An ordinary load and a storm of 2.7 times that were refused nothing, on one core and on two, as on 0.8.0. On one core the storm's p99 fell from 473 to 259 ms, and on two it rose from 140 to 191 ms.

## No body is dropped

These runs came after 0.9.0, on cores of their own in a full machine, whose speed changed much from run to run. Three nodes shared one core. A plain client offered 540,000 lines a second for 15 s, with a timeout of 5 s and one retry.
Of its 4,050 bodies, 150 held a beacon. Each figure is one run. [The bug](bugs/large-body-refused-with-its-distress.md) explains the change.

| a body that has waited long | beacons lost | beacons unconfirmed | first attempts with no verdict, % | saved a second, thousands |
| --- | --- | --- | --- | --- |
| gets 503 (0.9.0) | 62, 87, 74 | 62, 87, 74 | 70, 82, 68 | 12, 8, 12 |
| goes first | 0, 0, 0, 0 | 128, 131, 0, 16 | 90, 89, 0, 33 | 4, 5, 58, 11 |
| gets every second turn | 0, 0 | 51, 61 | 66, 70 | 17, 13 |
| **gets every fourth turn (kept)** | 0, 0, 0 | 0, 36, 65 | 0, 57, 76 | 78, 11, 12 |

## Not cured

- **At some rate, plain JSON cannot even be received.** Large bodies then wait ever longer, with any distress that is in them.
- A flood's first seconds, and a handover during one, take longer than 1.5 s on starved nodes. The compilers are then at work on code that has never run.
- Refused JSON is still parsed, unless the gateway is behind. So what a plain sender gets saved falls as it offers more.
- A report in doubt is sent until it is saved or late. After a pause in a flood, some are saved 10 s after they were first sent.
- New objects in water that is already known cannot be told from the known ones, since births are paced by areas of 9 km.
- The code is not shorter than what it replaced. `Triage` is 256 lines, but with measuring, the queue, the lanes for distress and the gateway it is
  about 1,300, against 970.
