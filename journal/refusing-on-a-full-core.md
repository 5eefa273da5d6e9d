# Refusing a flood on a core that is already full

This follows [One queue, one window and one deadline](one-queue-one-deadline.md), and is about [E2](bugs/e2-flood-goes-unanswered.md), [E3](bugs/e3-accepted-reports-late-in-flood.md) and [E4](bugs/e4-distress-unsaved-in-flood.md).

**The problem.** In `harbor-watch flood --objects 3000 --times 95 --plain`, three new nodes share one core, and are offered 560,000 lines a second, or 95 MB in 280 requests. Nearly all answers took over 2 s, the p99 was 17 s, and distress went unconfirmed.
Those are one fault. A request with no answer is sent again after 5 s, and what is then saved counts from its first sending. The distress in it is saved, but nobody is told.

Unless stated, each figure is one run on a shared Xeon virtual machine, whose speed changed threefold within minutes. So single runs show causes, and not gains.

## The causes

| cause | how it showed | change |
| --- | --- | --- |
| A body was copied three times | 4.5% of the core | It is copied once, from Netty's buffer: 2.4 to 3.3%. |
| The skim read words through a `VarHandle`, parsed each `seq`, and placed each line | 14.5%, of which areas 6.2 | It reads an array of words, compares a line with the last, and keeps runs. A small cluster is asked whole, in one question: 5.9 to 8.5%. |
| **The rehearsal did not get the port compiled** | At `ready`, `jcmd Compiler.codelist` lacked the endpoint and the set-up of connections, and 11% of the flood was interpreted | The compiler keeps its tasks, and takes a method after 30 calls: 16,100 methods for 10,300, and 3% interpreted. |
| **The harbor's steps grew past the router's 4 s** | A probe's distress took 0.5 s on five shards and over 4 s on one. That thread had 3.5% of the core, and the longer a step, the more reviews were due in the next. | Reviews stop after 100 ms, and no step begins beside a very long one's commit. 503s went from 1,804 to 59 by the first alone. |
| The first window held 1.5 s of work | Most late answers came in the first two seconds | It is a third as large for a node with a third of a core. This was not timed alone. |

The shares are of a saturated core that did not receive the same bytes in each run, so they are rough. The first two changes alone left the flood as it was. With the third, one run had a p99 of 2.3 s, and the next two collapsed.

**Wrong guesses.** We had written that receiving the bytes was the limit. The system call takes 3 to 4%. And we took the event loops for the place where requests waited, but in a collapse they answered `/healthz` in 0.3 s.

**What failed.** A flat 100 ms for reviews let a round take 20 s, and two runs had doubles of 11 to 13 s. Reviews that are left over now get half as long again as they have waited. Making steps smaller than 1,000 rows whenever they are slow cost known ships
over a fifth of their reports in the seeded rig, and was dropped.

## Against 0.9.0

Five floods of 8 s ran side by side on a 32-core EPYC machine, three times for each build in turn, on new nodes. Its host was busy too, and *stolen* is how many CPU seconds it withheld in that round of about 90 s. Cells give the stream's p99 in seconds,
the distress that went unconfirmed, and the least share on the screen. The first flood begins in the third second, before the ships are found.

| build | stolen | ×95, cold, one core | ×95, one core | ×24 objects, two cores | ×60, Java, one core | ×2.7, one core |
| --- | --- | --- | --- | --- | --- | --- |
| 0.9.0 | 0 | 14.8; 6 | 13.4; 0; 98.3% | 2.7; 0; 98.5% | 2.6; 0; 99.8% | 0.3; 0; 99.7% |
| | 84 | 17.5; 26 | 2.3; 1; 98.6% | 2.4; 0; 96.1% | 2.3; 0; 99.7% | 0.3; 0; 99.7% |
| | 99 | 17.7; 29 | 18.8; 18; 94.2% | 2.5; 0; 96.5% | 2.6; 0; 99.7% | 0.7; 0; 99.7% |
| With these changes | 2 | **2.8; 0** | **2.3; 0; 99.7%** | 2.0; 0; 99.7% | 3.1; 0; 99.7% | 0.5; 0; 99.7% |
| | 149 | 17.2; 2 | 15.7; 42; 89.5% | 2.0; 0; 99.6% | 1.8; 0; 68% | 1.4; 0; 60% |
| | 226 | 12.3; 90 | 17.9; 0; 65% | 2.5; 0; 99.6% | 2.2; 0; 56% | 2.0; 0; 47% |

Only the two quiet rounds compare. There, answers over 2 s fell from 3.8 million to 120,000 and 164,000 in the first two floods, and from 570,000 to 114,000 in the third. But the Java client's flood was worse: 21,000 saved a second against 36,000,
and 521,000 slow answers against 163,000. The flood of objects saved 24,000 against 31,000. That was not traced.

In the last two rounds the ships were missing before the flood began. Side by side on cores that were a little too slow for a new coast, 0.9.0 had 87% on the screen after 6 s, and this build 62%. A trace of the steps showed two faults that came with 0.10.0:

- One drone made its area known within seconds, and the births of the whole new coast were then rationed.
- Slow start could shrink to one row a step when upkeep made steps slow, though those rows started no tracks.

Both were changed after that table. The second has a test that fails without its change. The first is not shown to be mended: its test passes either way, and with the fast craft begun 3 s before the coast, it fails either way.

## The floor

With no flood, that run's 6,000 reports a second take 64 to 100% of that Xeon core, and all of it in the seconds in which the flood would begin. Most of that is the fixed cost of records, links and views, and the finding of 3,000 ships.
A true refusal must receive each byte and look at it once, for distress and ids. [A bare receiver](refusing-on-a-full-core.receiver.c) does only that.

| | cycles a byte | share of a core at 95 MB a second | takes the whole core at, MB a second |
| --- | --- | --- | --- |
| Bare, on the quiet EPYC at 2.45 GHz, three runs | 0.5 to 0.6 | 2% | 4,300 to 5,000 |
| Bare, on the busy Xeon at 2.8 GHz, five runs | 1.8 to 6.6 | 6 to 22% | 420 to 1,600 |
| Our gateway there, with the quick compiler alone | about 11 | 35 to 43% | about 250 |

Past the second row no gateway can answer, or find the distress. Between the last two, a better gateway could, and ours [does not](bugs/flood-beyond-what-nodes-receive.md). Its loops get only about 40% of a full core, so it stops keeping up near 100 MB a second there.
Of its 36%, the skim takes 7, the kernel 3, the copy 3, the bodies that are read 3, and the rest is spread over HTTP, connections and replies.

## When the usual load must give way too

Four causes were left on a core that is full without the flood. The figures are the seeded rig's, in `FullCoreFloodTest`: the worst of eight floods, for the p99 of the answers to saved rows and for the slowest answer.

| cause | change | p99, s | slowest, s |
| --- | --- | --- | --- |
| A question for repeats waited for the running step, and then for its own | It leaves with any record that was appended after it came. That proves the worker as a read index would, with no change to Raft. The rig was not run without it. | 2.7 | 3.2 |
| A step had at least 1,000 rows, which can take seconds | It has what fits in 350 ms at the worker's recent pace, and a row's wait leaves room for a slow step. | 2.0 | 2.7 |
| A flood's first queue was given the 2.6 s of a burst | Only those who refuse ask for repeats. So a worker that is asked takes half a second of work for a strain. | 1.4 | 1.7 |
| The first distress loaded the alerts' code inside a step, for over 4 s | The rehearsal has a beacon. This was seen in one profile, and not timed alone. | | |

After the flood, a worker with a tenth to spare thinned the usual load for five seconds, since it remembered the flood's rates. When the questions end and the load has plainly fallen, it now forgets those rates and ends its strain. In 32 seeded floods the last refusal came within 1.2 s, against up to 5.6 s with the forgetting alone.

**What failed.** The first limit on a step took overdue reviews for the cost of its rows, and a real cluster then saved 100 rows a second for eight seconds. Reviews are now left out of that pace. A limit of 280 ms cost known ships a quarter of their reports beside a flood of objects.

These are real floods of 8 s, side by side on the EPYC, with three new nodes on one core each. Cells are as above. With 15,000 objects, 30 to 70% of the reports are refused before the flood begins.

| build | stolen | 3,000 ×95, cold | 9,000 ×32 | 15,000 ×19 | 3,000 ×60, Java; saved a second |
| --- | --- | --- | --- | --- | --- |
| 0.9.0 | 0 | 7.9; 4 | 5.4; 0; 82% | 5.9; 0 | 6.4; 0; 22,000 |
| | 0 | 2.7; 0 | 2.4; 0; 80% | 13.8; 0 | 5.1; 0; 25,000 |
| | 0 | 2.8; 2 | 3.4; 0; 98% | 16.5; 25 | 2.5; 0; 26,000 |
| With these too | 0 | 2.1; 0 | 2.5; 0; 93% | **1.5; 0** | 2.1; 0; 24,000 |
| | 0 | 2.0; 0 | 2.5; 0; 99% | **1.6; 0** | 1.8; 0; 34,000 |
| | 270 | 21.9; 53 | 16.8; 19; 15% | 14.5; 37 | 4.0; 0; 300 |

In the two quiet rounds, 1.5 to 12% of a flood's reports waited over 2 s for their answers, against 7 to 100% on 0.9.0. One of those eight floods had one long double, as two of 0.9.0's twelve did.
In the last round the cores saved a seventh to a fortieth as much before the flood began, and three senders ran 2 to 7 s late.

`SmallNodesFloodTest` asked for 99% of the ships on the screen at the third second, which no calm run has either. `FullCoreFloodTest` replaces it with the same bounds. It reaches less far: it has no sockets, readers or cold code, which only these runs cover.

## A new coast

With 9,000 objects in those runs, 0.9.0 had 97% on the screen after 6 s in two rounds, and this build 71 and 74%. In the rig, the smaller first window was a cause: a worker 1.2 times too slow showed none at 6 s against 39%, and one 2.6 times too slow 15% at 12 s against 41%.
At two other speeds it made little difference. Since the worker now meets a flood's onset itself, the window is whole again, and a row's wait leaves room for its own step. That took the seeded p99 to 0.9 to 1.5 s.
Both came after the real floods above, and the new coast was not run again.

Two floods of `--objects 3000 --times 95` then ran on the busy Xeon. One had a p99 of 1.6 s, kept 99.9% on the screen, and refused nothing afterwards. **The other had 16 s,** with 119 requests of 4,000 given 503, and 2 reports of distress unconfirmed.
Two elections began in its second second, as a node was collecting. Its late reports all appeared at one moment, so we guess that they were sensors' own repeats of reports in doubt. The larger window may have lengthened that collection.

A collection gets its share of a full core by its threads, so crowded nodes now have ten and not three. In one flood of 25 s each, the longest pauses were 0.6 s against 1.2 s, but the machine was twice as slow for the second. Both runs still had elections,
and were [more than the nodes could receive](bugs/flood-beyond-what-nodes-receive.md).

## Slow uploads on a busy machine

`FloodedGatewayTest` once had one of sixteen slow uploads refused by an idle gateway. Twelve busy loops on four cores did not repeat it, so these causes come from reading the code. Each has a test under simulated time.

- A body that had found room was shed if another event loop took that room a moment later.
- Sixteen bodies that ended together had 600 ms for all, on cold code. A burst after which nothing comes now has 2.5 s.
- Uploads that had not come filled the window, so the others were marked for shedding. They now leave it after 50 ms.

The busy loops did show another fault, in four runs of four: a flood that got no answers used up the memory of its sender's repeats. Each lane now has its own share.

## Not built

- Answering the question for repeats off the worker's thread. A refusal would not even wait for the running step. It needs a proof of leadership without a commit, and Raft's acknowledgements carry no round number.
- A step with only distress and questions after each slow one. It would halve their wait, for about a third of the rows.
- Passing Vert.x's router by. The profile gives it 3.5% of the core, for a second path through tokens and errors.
- Refusing reports that are late by their sensor's standard whenever the gateway sheds. It would refuse retries that come too late, but a storm's flush would then close its own window.
- A cheaper skim. With the quick compiler it takes about 140 ns a line, and testing two of its three marks by their shared bits would save one operation in nine.
