# One deadline, and refusals that are heard

This replaces the worker's control in [Overload](overload.md) and [Queues that end by themselves](passing-queues.md). `Triage` and the gateway's windows stay.

**The problem.** With [plain JSON senders](yardstick.md) and a little too little CPU, accepted reports took up to 30 s.

## The trace

The guess was that nodes worked on both a request and its resend. They do, but that is a small part. Counting each attempt's outcome, and timing each stage in the gateway, showed this:

1. A worker refused a row when its 2.6 s were up. Its sender had given up at 1.5 s, so nobody heard. Such a report is in doubt, and is sent until it is saved.
2. Every 429 asked for the body again in a second, until its reports were 30 s old. First attempts were then a fifth of all requests.
3. The gateway shed those retries and live reports alike, and the worker refused the retries that got through. So it sat idle while little was saved.
4. On cold code a request of 120 lines costs about 0.5 ms, whether it is read or shed. Shedding spares only the worker. What counts is the number of requests.
5. Once waits pass 1.5 s, resends double the queue within a second, and the worker's pace halves.

The event loops were not the queue: nine times in ten they were under 50 ms behind. Even a question for repeats, which waits in no queue, took 0.5 to 1.1 s, since it needs two steps of the slowest shard.

## The design

| choice | other option | why |
| --- | --- | --- |
| A row is promised or refused by about 1.4 s, by a forecast | it is refused when its time is up | See 1. A promised row may still wait 2.85 s, so a takeover or a new coast loses nothing. |
| The deadline falls by half of the work that is refused, to 1.4 s | a mode | Nobody knows whether a shortage will pass. This way the needless refusals are at most about as many as the needed ones. |
| It falls at once if much more work has come than the best recent pace could have done | only by refusals | A flood's first seconds would be promised, and their senders would resend. The best pace does not fall in a pause or on a stolen core. |
| One queue in order of arrival, in which backlogs and new objects have 0.5 s less | live reports first | They then hold the queue short of the live reports' deadline, and a flush that fits is not made later. A new object also waits for the upkeep that the tracker owes. |
| Reports that are 1.2 to 2.2 s later than their sensor's usual count as resent | only the header does | They go first, and their deadline counts from the likely first send. |
| While gateways shed or senders resend, steps and waits are halved | the same times | Answers had a median of 1.2 s, so a collection of 0.3 s put most in doubt. |
| The gateway has lanes by a body's age, and a backlog gives way to a live flood | one lane | See 3. |
| A backlog gets 429 for half as many bytes as are being served, and else 200 with `overload` | a `Retry-After` that grows | At most 4 s seemed safe, which still allows seven retries. |
| A worker on a node that is over 60% busy leaves out every other beat | beats of 100 ms | A forwarded report waits for two beats, which must fit in 150 ms. |

`NewCoast`, `GracePeriod`, `Overdue`, `SlowStart`, `BirthRation` and the router's own limits are gone. **The code is no shorter:** admission and the gateway have 3,526 lines for 3,479, and 120 constants for 139.
A lasting shortage is still a state, since `Triage` runs only then. `Excess` stays: without it either a costly reader closes ingest, or nothing heeds another node's readers.

## What failed

- *A forecast that credited births* at their cost was four times too hopeful on a real cold start. A queue of 14 s had built up before the first refusal.
- *Flood as a smoothed rate* was a second too slow for large floods, and took bursts for floods. Queued work minus the time in which it came does both.
- *Steps sized by time alone* shrank to 150 rows under a fixed cost of 60 ms, and the thinning then latched. The floor of 1,000 rows is back, and `Triage` tries up to twice the pace while there is no queue.
- *Refusing a backlog whenever anything was thinned* left workers idle. With that and the flood's rule mended, a flush on two cores went from 23,000 to 119,000 saved a second, though other gains landed between those runs.
- *Judging a successor by its first steps*, and *taking any gateway's question for a flood*, refused 33% of five seconds after a kill, against 7% without. One shard's refusals made the Java client ask them all.
- *Ending the shortage when the demand fell* fired in the middle of one, since gateways were shedding. A second wave of timeouts followed.
- *A budget of the step's aim times the measured pace* shrank whenever steps overran for another cause, until new ships were not shown. It is now at least what the last step's reports took.

## The runs

Each is one run of `load.Load --scenario tessaly-storm --plain` for 52 to 62 s, from a cold start, with the flush at 42 s, on a busy Xeon. Seeds differ, and the tracker and the start-up got faster
between the builds, so only the order of size compares. *Accepted* is the worst 10 s p99 from a report's first attempt that was not refused.

| cores; share of the load | build | accepted, s | refused, % | attempts unanswered |
| --- | --- | --- | --- | --- |
| 4; all | before | 24.1, 13.7 | 80, 48 | 32,332, 23,847 |
| | early decisions, a hopeful forecast | 10.2 | 38 | 15,086 |
| | a true forecast, few retries | 5.9 | 17 | 8,154 |
| | and halved times, with a kill | **2.5** | 23 | 2,824 |
| 2; 35 to 40% | before | 29.7, 10.2, 5.4 | 93, 44, 29 | 32,513, 6,832, 5,969 |
| 2; 45 to 50% | without halved times | 5.8, 11.8 (void) | 51, 67 | 5,373, 8,171 |
| | with them | **2.7** | 52 | 1,591 |
| 3; all | without halved times, with a kill | 6.5 | 61 | 13,012 |
| 6; all | with a kill and a return | 1.0 | 0 | 178 |
| 2; 35% | the last, with a kill, and a third of the CPU taken in bursts | **19.7** | 67 | 4,570 |
| 2; 50% | the last, with `--insist`; void, since the load ran 4 s late | **29.7** | 70 | 34,426 |
| 2; all | the last, with a kill, twice | no figure | | |

In those two, the nodes saved 1,000 to 11,000 a second after the kill, and the load ran out of its 20,000 files. Bounding its idle connections did not prevent that, so it probably needs several processes.
So [deeper shortages still break the promise](bugs/resends-are-late-in-a-deep-shortage.md). The beat was timed in one pair, at 52,000 a second on two cores: 25.7 µs a report for 26.6, which is within the noise, and a p99 of 100 ms for 72.

`faults overload` passed its one run, with 1.7 s in its worst 10 s and 0.18% of the modest coast unsaved. That coast had 5.9 blinks an object-hour, where a calm one may have 2. No earlier build was run beside it.
