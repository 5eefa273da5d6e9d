# Overload before 0.6.0: where the queue really was

These controllers are superseded by [admission by the whole path](overload.md).

**The problem.** `harbor-watch faults overload --objects 12000 --no-score` pins each node to one core, and floods the cluster
with 600,000 reports a second for 30 s beside 24,000 from ordinary sensors. Workers already shed by expected delay, and
nothing was lost. Yet accepted reports took 29 s, and a million timely ones came back as late.

Each row below is one run on a busy shared machine, so only large differences count. p99 is from first send to seen.

| change | p99 | ordinary reports unsaved |
| --- | --- | --- |
| The gateway refuses large requests while its event loop lags; the sender gives up on rows queued behind a node that answers | 26 s | 6% |
| The sender stops resending a row in doubt after three refusals; slow shedding also closes the gateway | 9.7 s | 13% |
| The sender waits for a node whose `/readyz` answers, and paces its requests | 7.8 s | 9% |
| The router does not resend within an epoch; workers shed by real waiting time, and by each sensor's recent rate | 4.3 s | 13% |
| The gateway limits each sender's rate, in place of each request's size | 2.3 s | 10% |
| The same, staying closed for longer and cutting sooner (dropped) | 2.4 s | 16% |
| **The gateway closes only on heavy shedding, and not while cold** | 2.4 s | 6% |

**The first guess was wrong.** We blamed the gateway's event loop, and the first throttle hardly ever fired. Logging every
request showed a loop of doubt. Workers let queues reach 1.6 s, which with a starved core's hops passed the router's resend
at 2.5 s. A resent part is in doubt, so its refusal became a 503. The sender, which may not believe a refusal after a 503,
then pressed those rows until they were saved, 20 s later. Its own 0.7 s watchdog made more doubt. The cure was to stop
making doubt, at each of the three places.

**Fairness was wrong twice, in the same way.** Workers shared out the room among one step's arrivals, but a flood comes in
bursts, so one step took all the room and in the next everyone was cut. The gateway gave every request an equal share, but a
flood that is refused quickly sends many small requests, while a modest sender with slow answers sends few large ones. Both
now go by recent rate.

**A throttle costs something when it is wrong.** The dropped variant refused 1.8% of a 100 s run at a mere 150,000/s, after a
cold start, and the workers 0.8% more. Slowness from uncompiled code, or from the pile that a takeover leaves, is cured by
doing the work. So the gateway does not close in its first 15 s, and a worker allows 1.7 times the wait in its first 10 s.
The next cold start refused nothing, though the machine was also less busy.

**The order starved the late.** One report in twenty comes over 3 s late in any weather, and all old reports were shed before
any live one, a flood's included. Putting a modest sensor's old reports ahead of a loud one's live reports brought the loss
to 2.9%, at a p99 of 1.9 s, in one run. A run just before the change, with other settings, had 3.1%, so the gain is not shown.

**Sharing by sensor was the wrong unit.** The case still failed, with 14 and 33% of the ordinary reports unsaved on a slower
day. Much of that was lost before the flood began, to [a cold start](cold-start.md) on one core. For the rest, a flood is many
sensors, most of them quieter than one ordinary radar, so even a max-min share among sensors cuts the radar. And with one queue,
once its head had waited too long nobody got in. Workers now keep a queue for each *sender*, served in turn by rows, and share
among sensors only within it. The sender travels at the end of the message, where an older node does not look.

Logging each step, pause and refusal then showed four more causes. Each row adds to the last; p99 is of the whole run.

| change | p99, s | ordinary reports unsaved, % |
| --- | --- | --- |
| A queue for each sender, and cheaper compiling | 2.9 | 3.7 |
| A longer rehearsal. The gateway spares the quietest senders: its one rate for all had fallen below theirs | 3.1, 2.2, 3.7, 2.8 | 0.6, 0, 0.5, 2.3 |
| What is queued is refused sooner while commits are slow: the pace had been a guess, several times too high | 2.8, 5.0 | 0.8, 2.2 |
| The gateway cuts again at 0.5 s, and shed lines are answered a run at a time | 1.8, 2.3 | 0.1, 0.4 |
| **The gateway cuts deeper the slower the answers: a fixed cut had grown back by the next one** | 1.8, 2.4 | 0, 0.3 |

**Refusing was itself the overload.** Just after each mass refusal the event loop stood still for over a second, accounting for
each line in code that had never run. Clients took the node for dead and sent again, which put their rows in doubt.

**A pause is not overload.** The first deadline on queued rows also refused those that had merely sat through a pause. The
simulation found it in two of 200 seeds. It now applies only to rows that an earlier step had no room for.

Of four fresh seeds, 732 lost 1.4%, nearly all [before the flood](cold-start.md#one-slow-core).
[The last section](#refusing-whole-areas) has the current results.

## A second gateway, which was taken out again

The next two sections describe commits 999a1ff to 2ef79c0. [The last](#why-it-was-taken-out) says why the first gateway and client are back.

## A cluster that is not fresh

Two checks at 400,000 a second lost 9% and 62% on a cluster that held earlier coasts. We suspected the old tracks. Offline they
make the tracker 55 to 80% dearer for a new coast's first 5 s, and 25 to 50% over 20 s. On eight cores at 280,000 a second, four
coasts in a row, with gaps of 5 to 105 s, lost nothing.

**The throttle turned those slow seconds into a long refusal.** A fresh cluster never met it, because it stays open for its first
15 s. Later, one slow answer cut a sender's rate to a fifth, any answer over 0.5 s cut it again, and it doubled only every 2 s. A
trace showed half of the load refused while answers took 0.2 s. That run lost 31%, and its twin without a throttle 2%.

The throttle now bounds what a sender has *unanswered*, by what was lately saved for it. Each answer makes room, so a cluster that
has caught up refuses nothing. Below, old and new ran side by side on a busy machine, each with its checker on four cores, and
swapped cores between seeds. A light coast came first. Figures are timely reports unsaved, old and then new.

| seeds | 15,000 objects at 120,000/s | then at 150,000/s | then 20,000 at 170,000/s |
| --- | --- | --- | --- |
| 52, 53 | 60%, 66% | 36%, 18% | |
| 62, 63 | 54%, 49% | 38%, 37% | |
| 72 to 74 | 38%, 11% | 3.3%, none | 4.3%, none |

The first two rows were well past capacity, with the compiler still taking a third of the CPU; no throttle cures that. The first
row's build lacked one later rule, which concerns only floods. The original runs were not repeated at their full size.

## Starved nodes

We ran `faults overload --objects 1500 --flood 300000 --warm-up 30 --hold 10 --no-score`, and at second 20 moved all three nodes
to one core. With 4,000 objects, that core could not carry even the ordinary reports.

Timing each stage showed accepted reports waiting in three places.

- **Behind handshakes.** Giving up on a node closes its connections, and each new one held the event loop for about 30 ms. The
  node then looked dead again. This went on with no flood at all. The client now leaves a node quickly only if another is prompt,
  and the rehearsal includes a handshake's arithmetic, which alone falls from 3 ms to 1 ms.
- **Behind refused bodies.** A 429 is decided from the headers, but decrypting and discarding 14 MB a second took the whole loop.
  After a 429 the client now keeps near what the node was taking. With a slack of two, it sent about five times the refused bytes
  that it did with none, so the slack is a quarter.
- **Behind the flood's first second.** By the time that an answer was slow, each node had let in ten seconds' work. A busy loop
  now holds back a sender that has more unanswered than the loop saves in 3 s.

| seed | old: p99, ordinary reports unsaved | new |
| --- | --- | --- |
| 111 | 9.9 s, 1.2% | 22 s, 29% (a first version, with the slack of two and no early hold) |
| 113 | 59 s, 57% | 4.8 s, 13% |
| 114 | no verdict: a request for status timed out | 3.8 s, none |
| 115 | the same | 7.8 s, 10% |
| 116 | no verdict within 200 s | 18 s, 5.2% |

Only 116 ran the final build; 113 to 115 lacked one or two small rules. The parts were not measured apart. Such nodes now recover,
but **the promise is still broken**. A young collection stops them for 0.3 to 0.7 s, which can cause an election, and the compiler
takes a quarter of their CPU. Senders other than the Java client still make a node read all that it refuses.

One pair of `faults pause-10s amid-storm --objects 3000` refused nothing, with stalls of 0.3 and 0.2 s against the old 0.9 and 0.5 s.
Three cold starts at 20,000 a second on four cores lost 5.9%, none and none, against 2.6%, 1.7% and none.

## Why it was taken out

**The new gateway could latch shut.** An outside check sent 16 parallel requests every 3 s, and froze a node six times for 0.3 s. For the
next minute an idle cluster saved 18,400 of 128,000 reports. Each refusal had renewed the closure, and a burst never fits a window that is
sized by what was saved. Every test had used a steady sender. A refusal now renews it only if the sender's oldest request has waited half its
window. The same script then loses most of the two bursts that follow the freezes, and nothing later.

A second check then found it latched by slow uploads, whose time counted as waiting: an idle cluster saved 46,400 of 89,600. A harness showed a
third way, for bursts beside a second sender. The old gateway saved everything in the two real cases. Refusing for ever with spare capacity is worse than
refusing for too long after a real overload, and starved nodes broke the promise with either. So both problems above stand. Only the rehearsed handshake was kept.

Another attempt should start from this rule: a refusal must never count as evidence of overload. It needs tests with bursty senders and slow uploads.

## One controller, at the worker

Commit 9940ab4 replaced the gateway's throttle and the worker's backlog, shedding and tick. A worker serves senders by fair queueing on measured time, refuses
only rows that have really waited, and gives gateways a credit by Little's law. The three ways of latching above are seeded tests in `OverloadTest`.

| choice | other option | why |
| --- | --- | --- |
| Refuse by real waiting | by forecast, on arrival | Cold code and a new crowd make any forecast too gloomy, just when the work could be absorbed. |
| Learn each sender's cost from whole steps | time each sender's rows apart | The tracker sorts a step's reports by time, and knows no clock. |
| Two lengths of queue, as in CoDel | one | A flush needs 2 s. A flood at that length would miss a p99 of 1.5 s. |
| The gateway refuses only whole bodies | also the rows for one full shard | A repeat must count as saved, and only the worker knows it for one. |
| Share among senders only | also among a sender's sensors | A 429 never told sensors apart. This is a loss: one stuck sensor now costs its sender's others. |

**The seeded tests passed, and real nodes collapsed.** `harbor-watch faults overload --objects 12000 --no-score` gives each node one core. Each row adds to
the last, and is one run on AMD EPYC virtual machines unless it gives two. Seeds and machines differ, so only large differences count.

| version | p99, s | flood saved, millions | ordinary reports unsaved, % |
| --- | --- | --- | --- |
| 9940ab4 | 22.5 | 0.85 | 2.5 |
| A first credit of 30,000 rows, for 100,000. Rows beyond credit are refused at once. In overload the client gives up old resends | 2.3 | 1.6 | 2.8 |
| A pause is not charged to the sender in whose step it fell | 2.4, 2.5 | 1.9, 1.5 | 0.7, 1.5 |
| **A step takes 1,000 rows if that needs under 150 ms. A new worker allows the long queue** | 2.5 | 2.9 | 0.2 |

The 22 s were spent in the client. Nodes fell silent for half a second as the flood began, most likely in collections. That put rows in doubt, and the queue
of resends had no limit in time. The last row came from logging each step. Upkeep of 50 ms a step was taken for the cost of its rows, so the next step took
fewer, each of which then looked dearer: 1.5 ms a row, and 32 rows a step. The test's tracker had no upkeep.

**Refusing reports hardly relieves the tracker.** A used cluster still saves less the more it is offered. We had blamed the throttle, and it is not the
cause. One tracker ran `tessaly` with 15,000 objects for 30 s, on a random share of the packets, and was timed from second 10:

| share of reports kept | 100% | 50% | 20% | 10% |
| --- | --- | --- | --- | --- |
| µs a report | 6.4 | 13.9 | 25.2 | 38.5 |
| the tracker's time, against the whole load | 1 | 1.09 | 0.79 | 0.60 |

Its time goes by the objects that it follows, and hardly by their reports. So a worker with 60% of the time that it needs saves a tenth of the reports.
Refusing whole areas would keep the rate up, but would blank them on the officers' screens, where thinning keeps every ship there. It was not built. The other
cure is a tracker whose upkeep and births cost little.

**Where it stands.** Commit 87c2799, on 8-core AMD EPYC virtual machines with the checkers on others, one run each. Each line is one cluster, given
`harbor-watch check --scrutiny stream --no-score --coasts N --rate R --at LAT,LON` three times for 30 to 35 s, at new places. p99 is the worst checker's, from second 10 on.

| cluster | offered, thousands a second | saved | p99, s |
| --- | --- | --- | --- |
| three machines | 800, 1,200, 2,000 | 485, 130, 76 | 1.9, 2.0, 1.7 |
| the same with 0.4.0, on other machines | the same | 656, 181, 100 | 1.3, 1.7, 2.5 for one checker |
| three nodes on four cores | 300, 900, 1,500 | 100, 79, 44 | 2.2, 2.1, 5.1 |

So the collapse is not cured, and less is saved than by 0.4.0, which stored no observations. With the first seconds counted, the nodes on four cores broke the 3 s promise
each time. Three nodes on one core gave no verdict, as a request timed out. What is cured, at 8551a2c: beside a sensor stuck at 100,000 a second, an ordinary feed of
150,000 lost nothing, and 2,000 jammed aircraft delayed no report elsewhere. Both also owe to the tracker's bounds.

## Using all the cores

A worker is one thread. Commit 8551a2c had the controller add shards when the workers stayed 65% busy and cores were idle. On three 8-core machines it went from
6 shards to 15 about 6 s after the load began. It was taken out, for two reasons. Readers that shared the stream with `?shards=` silently missed the new shards,
which the checker reported as millions of observations never published. And a cold start set it off, adding 264 moves of cells to the worst seconds.

Several trackers behind one log would have neither fault, and would spare the 4 to 5 ms of CPU that each append costs. It was not built. A neighbour's parcel is
opaque and can be for any of them, so each would need an address that all shards know. A new cluster now [takes its shards from its cores](using-all-cores.md).

The highest steady rate was not found. Runs of 110 s at 1,000,000 a second, and at 1,600,000 with five shards a node, were cut off before their checkers had
finished, about a minute after the load. A storm with 200 officers on three such machines had a p99 of 149 ms at 8551a2c and 196 ms at 87c2799. Its quietest seconds have
70 to 100 ms, so the tail seems to come from stalls and not from the tick, which was left as it was. In binary, HTTP and routing are 7% of a busy node's CPU.

## Refusing whole areas

**The problem.** Past capacity a cluster saved less the more it was offered, because it thinned every object's reports. The limit is plain: a cluster
that is offered ten times its capacity should save its capacity. That needs two things. What is admitted must cost what steady traffic costs, and the nine
rows refused for each one saved must cost together under a sixth of it, about 0.1 µs each. Reading, routing and answering a row costs ten times that, so the client has to do the refusing.

**Which rows to refuse.** One tracker ran `tessaly` with 20,000 objects for 20 s, and then on a part of the reports. It was timed from second 30 to 60, once each, at 29cc4aa.

| kept | share of reports | µs a report | ms a second | live tracks at the end |
| --- | --- | --- | --- | --- |
| everything | 1 | 2.7 to 3.5 | 125 to 159 | 19,882 |
| random packets | 0.60, 0.31, 0.09 | 3.8, 5.1, 11.9 | 104, 74, 50 | 19,720, 18,681, 5,728 |
| whole sensors | 0.72, 0.36, 0.04 | 3.2, 5.7, 32 | 107, 92, 59 | 19,858, 18,914, 12,611 |
| whole cells | 0.78, 0.53, 0.11 | 2.7, 3.0, 3.7 | 97, 73, 19 | 15,106, 10,986, 2,787 |
| all fixes, and the plots of whole cells | 0.79, 0.33, 0.05 | 3.1, 3.4, 24 | 112, 52, 52 | 17,014, 11,633, 12,851 |

Only areas keep a report's cost level. Radars overlap, so refusing one leaves its objects to be followed on fewer plots. Fixes are a twentieth of the reports, and keep the
named ships on the screen, but by themselves are dear. So fixes are taken from four times as many areas as plots, which keeps all of them up to about four times capacity.

**This has a price.** With half the time that it needs, thinning keeps 94% of the ships on the screen, and closing areas about two thirds. Thinning also doubles some ships, and
with a third of the time it keeps fewer than areas do. A closed area stays closed for as long as the overload lasts. Taking areas in turn would leave tracks everywhere, which is the collapse again.

| choice | other option | why |
| --- | --- | --- |
| One queue in order of arrival, from which the highest ranks are pushed out | serve by rank | If live reports overtook a flush, its wait would be the backlog over the *spare* capacity: 2.5 times as long at 60% load. The flush is the storm's p99. This was reasoned, not measured. |
| Areas rank by when the sender first reported them | by a hash, as in DAGOR | Ships that are on the screen stay when a new flood comes. |
| Only a sensor with over a quarter of the rows is singled out | equal shares among sensors | Equal shares cut every radar a little, which is thinning. |
| The answer names the closed areas in 256 bytes | the client remembers refusals | It would have to keep probing, and a radar visits a cell only once a scan. |

**What went wrong on the way.**

- *Reopening as CUBIC does*, ever faster since the last long queue, swung one worker between 2 and 13 of its 15 areas. Each swing left tracks behind. Areas now reopen by the square of the share of
  time that the sender leaves unused.
- *A step with no rows counted as spare time*, though the worker was 80% busy with the tracks of an earlier coast. Everything reopened. Upkeep now counts as used.
- *A flush or a stuck sensor kept the queue long*, and so closed areas whose live reports had room. The seeded tests caught it.
- *Following the lowest cut* ratcheted down on noise. What is open now shrinks by what was really trimmed.
- *The balancer moved cells at the start of a flood*, to workers that had not yet been strained for three rounds, or that idled while they sought their limit. A worker that is refusing now reports itself busy.
- *A log that stalled for 2 s* counted as waiting, and the simulation refused a light load in one seed of 200. A gap between steps now counts for 0.4 s at most, as a pause does.
- *Closed areas that had lapsed came back* while any later request was under way. The audit found it.

**Where accepted reports waited over 3 s.** Three nodes shared one core, with 1,500 objects, and another sender added 270,000 a second. Each row adds to the last. These are single runs on a busy machine, and
the tracker was changing too, so only the first and the last two steps are clear of the noise.

| version | the flood's p99, s: whole run | from its second 10 | saved a second |
| --- | --- | --- | --- |
| Whole areas alone (852b154, with an early trim) | 13.2 | 5.9 | 2,500 |
| The worker's thread reads its inbox for as long as its last step took, not for 5 ms. Credit is checked again after the body, and lasts while answers are awaited | 6.5, 12.1 | 1.7, 2.5 | 9,700, 5,300 |
| Old rows are refused while areas are closed | 7.7 | 2.0 | 7,200 |
| The client has only 3 s of saved rows under way, and 40,000 at first | 5.0, 6.4 | 1.3, 5.0 | 13,500, 8,500 |

The waits were in queues that no worker could see: its own inbox, and up to 19 MB in each node's sockets, which the event loop reads all at once. **The promise is still broken in a flood's first 5 s.** The
event loop then gets about a fortieth of the core, beside three compilers that take a third, so one turn of 70 ms lasts 3 s, and the update stream waits too. Lowering the priority of the compilers
and workers is the next thing to try. It changes every figure, so it was left.

**A node that is short of CPU** stores appends promptly, as a thread that mostly sleeps is woken at once. Its workers do not sleep, and Linux counts how long they wait for a core. A node now calls itself slow
by that, if most others have time. With four busy loops on one node's core, it did so after 1.8 s, and p99 was back at 50 ms after 5 s, having reached 3.8 s. Comparing a worker's busy time with its CPU time
would need no Linux file, but the two are measured over different windows. Against flapping, a node that was busy or starved in the last 4 s accuses nobody; before, one quiet second was enough.

**That was taken out again** (32b2125 and 2089a3f have it). In an audit of five 2-core nodes that were 60 to 85% busy, it gave 36 verdicts of slow and 135 forced handovers, against 8 and 13 before.
Each verdict lasted its least time, 11 s: a node without workers is never starved, and its work then starves the next. A cure needs a measure of a node's CPU that holds without workers. The figures for
a slow disk and link below were taken with its half-second windows; they are one second again.

**Where it stands.** Commit c09c32b, against a tree of 20 minutes earlier with this section's changes reverted. Three nodes shared a 4-core AMD EPYC virtual machine, and three checkers on other machines ran
`harbor-watch check --scrutiny stream --no-score --objects 20000 --coasts N --checkers ...` for 35 to 60 s. Each figure is one run, in thousands a second. p99 is the worst checker's, from second 10 on.
The machines were slower than those of the earlier table. The best steady rate was not searched for; it is at least 250, and the compiler needs 45 s to get there.

| cluster | offered | saved | in the last 15 s | p99, s | reverted: saved, p99 |
| --- | --- | --- | --- | --- | --- |
| new | 272 | 144 | 253 | 1.4 | |
| new | 411 | 116 | 225 | 1.4 | |
| new | 810 | 105 | 129 | 3.1 | 18, 8.4 |
| one cluster, three times at new places | 269, 949, 1,491 | 76, 56, 47 | | 1.4, 6.5, 9.1 | 48, 16, 19; 1.6, 10.6, 2.6 |
| new, and used | 2,400 | no verdict within 17 s of the end | | | |

So up to six times as much is saved, but **the collapse is not cured, and the aim of 85% is missed**. On the used cluster the workers took two cores for 47,000 reports a second. The likely cause is the tracks that are born
in a flood's first second, in every area, and again whenever a stall or an election reopens everything. On three cores, reviews were a fifth of all CPU in that state, and collections of 0.7 s caused elections.
Two things were not tried: keeping the closed areas through a takeover, and having the client say how much it holds back, so that a stall can be told from the overload's end.

| other case | result |
| --- | --- |
| Three nodes on one core, as above, one pair | The flood's p99 was 3.5 s against 29 s reverted, and 1.3 s from second 10. The ordinary sender lost nothing, at a p99 of 1.7 s against 31 s. |
| A cold start at 145,000 a second on three cores, for 18 s, two pairs | 20% and 14% unsaved, against 41% and 5% reverted; p99 1.2 and 1.5 s, against 2.5 and 1.8 s. Closing early can cost a cold worker more. |
| A sensor stuck at 100,000 a second beside a feed of 150,000, on three cores | The feed lost nothing, at a p99 of 0.15 s. Behind the same sender it lost nothing either, and waited 1.2 s at first. |
| 2,000 jammed aircraft | Nothing was refused. Reports elsewhere had a p99 of 0.18 s at worst. |
| Eight clients that read all 60,000 tracks in a loop, at 100,000 a second | Nothing was refused, at a p99 of 0.29 s. Playbacks were not tried. |
| A disk held to 20 operations a second, at 407,000 a second on three 8-core machines | Its workers left in 0.9 s, by the check for a stalled disk. p99 was 0.8 s for one second, and under 1.5 times the healthy 62 ms from the third. The node was called slow only after 6.9 s, since appends that get no answer are not timed. |
| A link with 50 ms of delay and 2% loss, on the same cluster | Its workers left in 2.1 s. p99 was about 0.45 s for 3 s, and then 68 ms. The verdict lapsed once for a second, just after the handover. |
