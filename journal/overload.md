# Overload: where the queue really was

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

**Doubt still feeds itself on starved nodes.** At a third of a core or less, a flood stalls a node for longer than the client's
0.7 s of patience. An ordinary sender then resends to another node, whose gateway finds it loud and cuts it. That is not solved.

Of four fresh seeds, 732 lost 1.4%, nearly all [before the flood](cold-start.md#one-slow-core).
[Testing](../docs/testing.md#overload) has the current results.
