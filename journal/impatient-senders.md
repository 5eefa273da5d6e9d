# Senders that give up, and refusals that were not needed

This follows [One deadline](one-deadline.md). **The problem:** in a deep shortage of CPU, accepted reports still took 12 to 30 s.

## The trace

Each attempt's outcome was counted, with the way by which each saved report had come. The guess had been that a refusal waits too long for a step. It does wait 0.5 to 1 s, but that did not make the late reports.

1. **A report whose attempts had timed out looked like a backlog.** It was asked to come again with 429, or found room in the backlog's window, or passed as a sensor's usual rate. Whenever it was saved, it counted from its first attempt.
2. **What came after one timeout went first.** In the worst seconds, nearly all that was saved had therefore waited 1.5 s already.
3. **The yardstick counted too much.** A sensor repeats some packets up to 20 s later. If the first was refused and the repeat saved, it was timed from the first. With 90% refused, such reports alone are over 1% of the saved.

## The design

A gateway cannot tell a resent report from a flush, but it sees senders close their connections. If that happens while it is refusing their reports, it sheds all their bodies that are over 1.4 s old, and asks for none again.
That ends 2 s after the last closed connection. Repeats and distress still pass, and so does what says `Harbor-Resent`. A takeover alone does not begin it, since nothing is being refused.

Live bodies now also get 429 only within the budget of those that may come again. A small body that is shed is read whole, so only its own shards are asked for repeats. That took a question from about 600 ms to 400.

## The runs

Each is one run of `load.Load --scenario tessaly-storm --plain` from a cold start without precompiling, with the flush at 30 s and a kill at 33. The machine's other cores were busy, and its speed changed about twofold.
The tracker and the gateway became cheaper between the builds, so only the order of size compares. *Accepted* is the worst 10 s p99 from a report's first attempt that was not refused.

| cores; share of the load | build | accepted, s | saved a second | attempts unanswered |
| --- | --- | --- | --- | --- |
| 2, a third taken in bursts; 35% | before, under the profiler | 12.4 | 11,800 | 12,749 |
| | no backlog and no 429 while senders give up | 3.7 | 18,700 | 2,210 |
| | and no usual rates for a backlog, on a slower machine | 4.9; 14.6 in its worst 5 s | 8,300 | 11,449 |
| | and nothing over 1.4 s old, with the yardstick mended | 3.3 | 21,200 | 3,144 |
| | and a successor halves its times while gateways shed | **3.1** | 26,400 | 1,395 |
| | the same, with another seed; void, since the load ran 1.2 s late | **6.7** | 18,700 | 5,545 |
| The same; 50% | before; void, since the load ran 1.3 s late | 14.1 | 13,900 | 14,740 |
| | no backlog and no 429; void alike | 7.3 | 7,000 | 19,268 |
| | and no usual rates, with no skim at all | 4.5 | 11,100 | 15,694 |
| 3; all | nothing over 1.4 s old | 3.5 | 100,400 | 7,224 |
| | and a successor halves its times while gateways shed | **2.8** | 102,500 | 3,299 |
| 2; all | the last; 10,885 attempts found no file in time | **9.0** | 12,200 | 77,376 |
| 2; 50%, with `--insist` | with no usual rates | **29.6** | 37,400 | 33,675 |

So the promise of 3 s was kept in one run on three cores, and in none on two. The whole storm on two cores still collapses after the kill: it saved under 1,000 a second for 10 s. And the promise is missed [wholly if senders insist](bugs/resends-are-late-in-a-deep-shortage.md).

**85% of the best rate is not shown.** On three cores the two halves of the flush saved 63,000 and 90,000 a second in one run, and 113,000 and 221,000 in the last. The best rate was not measured, and is at least that.
The takeover, the compilers and 3,500 requests a second have the rest. In the 5 s after the flush, 1.2 and 0.07% were refused, at a p99 of 0.36 and 0.19 s, and then nothing. On two cores, at 35%, it was 19, 9 and 30%, and then 1.4, 0 and 0.

## Needless refusals

| cause | change | in the simulated worker |
| --- | --- | --- |
| A successor's reports cost five times as much while it reads its tracks. That pace was taken for its capacity, and began a lasting shortage. | For 2 s its pace foretells nothing, and only overdue rows are refused. | 84,304 refused, and now none |
| A short worker rested between steps whenever its node's views were 200 ms behind, as they often are with many screens. | It rests from 700 ms on. | 27% of its capacity saved, and now over 80% |
| A node that said it was starved lost its workers to nodes that were as busy. | A judge must have time for more work, as for any other slow node. | |
| A node that had lost workers sat out ever longer terms while the others lagged. | Its term is then 15 s. | |

These were not run on the national service. One real worker with 69,000 new objects was 95% busy all the while that it refused, so a new coast is a true shortage of one thread.
It refused 32% of 35 s. Without `Triage` it refused 37% of 22 s and was not recovering, and with young water left open, 62% under the profiler.

## What failed

**Reading every shed body, with no skim,** takes 800 lines out. But with the quick compiler a line costs 450 ns to read and 73 to skim. In `flood --plain --objects 3000 --times 60` on one core, 14,600 a second were saved, against 37,700.
[The gateway's part is kept](impatient-senders.no-skim.patch). A skim that read the first line of each sensor's run saved 17,300, since runs are short. The one that was kept saved 33,200, and 1.8% of its answers took over 2 s, against none. Each is one run.
It knows only lines that begin with the sensor and the seq, and reads the others. A large body is also read in a cluster of over twelve shards, for its areas, where a skim found them for two thirds as much.

**Taking rules out of the worker one at a time.** Of six, the seeded tests missed only two. Forgetting a flood's rates went, since the quick rate of each sender does the same. The other bounds what spared senders wait, and stayed.

**`LinkBudget` in place of `SendWindow`** was not built. The window of uncommitted bytes needs that class for the disks, and `Headroom` decides which followers are waited for, so about 60 lines would go.
One real run at 45% of the need had no election and a worst p99 of 3.2 s, but saved 27% where 38 is asked. Its records had 20 to 130 reports and took 0.3 to 1 s to commit, so most bytes on the links were not reports'.
