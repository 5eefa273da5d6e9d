# Refusing at the gate

This replaces the window of [One queue, one window and one deadline](one-queue-one-deadline.md), and the rule of [Senders that give up](impatient-senders.md). The worker's [deadline](one-deadline.md) and `Triage` stay.

**The problem.** Short of CPU, accepted reports took up to 30 s. An independent test traced it: [the window was no bound](bugs/window-is-no-bound.md), so starved workers did the refusing, after the sender had left.
A report whose attempt had no answer counts from that attempt, however often it is refused afterwards. So the promise holds only if about 99 attempts in 100 are answered within 1.5 s. A 503 is no answer either.

## The design

| choice | other option | why |
| --- | --- | --- |
| A body keeps its place until it is answered, and goes on if its sender leaves | the place comes free after 600 ms, and the request is cancelled | Then the window bounds the workers' queue. A cancelled report would be resent, refused, and saved late. |
| The window holds what is served in 2 s with cores to spare, and in 0.4 s without | always 0.6 s, as in a trial | That trial refused 3.7% in a takeover on six cores, and one slow shard would shut out the others. With cores to spare, workers refuse in time by themselves. |
| `Crowding` times a task of 8 ms, while the window is filling | the process's share of its cores, or the kernel's counters | The share misses other programs, and overstates after a neighbour has died. The kernel's idle time misses a quota. |
| What waits only for a shard that has been silent for 1 s, while others answer, gives up its place | a place is freed shard by shard | The mean wait would then be bounded, but one shard could hold all of the queue, and a request waits for its slowest shard. |
| On crowded cores a refusal asks no worker | each asks for its repeats | That took 0.3 to 1.2 s, and 9% of the workers' time. See below for what it costs. |
| `Retry-After` is twice the square of refused over served, with jitter by sensor | 1 or 3 s; or no 429 for most, as before | Senders that insist came back every second. Many senders hold a whole sensor back for the longest wait that any of its requests got, so jitter by request would make waves. |
| A sensor's first 300 ms at a node pass in a lane of their own | nothing | What was under way at a killed node is 2% of 10 s, and was refused at the next node. |
| The Java client keeps the wide window, and the search for its repeats | one rule for all | It limits what it has under way, and settles doubts by deadlines. |
| A worker that is behind while gateways shed takes that for a lasting shortage | only if its queue grows | The queue can no longer grow. See below. |

A body waits at most 0.9 s for room, or 0.2 s on crowded cores. A burst could wait 2.5 s before, [and the distress in it too](bugs/distress-in-a-large-body-waits-its-turn.md).

**What it costs.** On crowded cores, a plain body of over 2 KiB can get 429 though it repeats saved reports. Its sender concludes what it could before: this attempt saved nothing, and an earlier one may have.
But it can no longer conclude from a 429 that no earlier attempt *had* been saved by then, unless it sets `Harbor-Resent`. A reply with status 200 still never refuses a repeat.
Answers that take over 2 s for good, as from a very slow disk, now leave a sender only the window's fixed part.

## What failed

- **A narrow window hid the flood from the worker.** In the seeded rig, beside a flood of new ships, the worker saw a tenth of it, took 316 births, and known ships lost 1,166 of 1,647 reports in 6 s, with waits of 3.1 s.
  Now a gateway that sheds asks for repeats five times a second, and a worker that is behind heeds that at once. They then lost none in those seconds, and waited 1.2 s.
- **Leaving all refusals to the gateway,** with no lasting shortage in the worker, saved a quarter less on two cores and broke the promise (run 6). Whole scans make fewer false tracks than packets that are lost at random.
- **A `Retry-After` in proportion to the shortage** left six retries for each first refusal, and the event loops had a third of two cores. The square saved 80,600 a second for 55,100 (runs 4 and 5, which also differ in whether workers were told).
- **Refused bodies that all kept their places equally long** came free together, and the burst that followed was refused in turn. The model saved 169 of 200, and 132 with twice the weight for half as long. The time is now drawn at random.

## The runs

Each is one run of `yardstick storm`, on a shared machine. *Accepted* is the worst 10 s p99 from a report's first attempt that was not refused. *Short* runs last 60 s, with the flush at 35 and the kill at 38. *Cold* ones are the first 35 or 40 s, with no kill.

| run | build | cores | seed | options | accepted, s | unanswered | saved a second | unsaved, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | before | 3 | 101 | `--insist` | **27.8** | 45,315 | 132,900 | 10.8 |
| 1 | the window, and quick refusals | 3 | 102 | short, `--insist` | **8.8** | 532 | 142,100 | 1.5 |
| 2 | and the lane for new sensors | 3 | 105 | short, `--insist` | 1.3 | 438 | 137,900 | 2.1 |
| | | 6 | 104 | short | 0.2 | 155 | 144,000 | 0 |
| 3 | | 2 | 103 | short, `--insist` | 2.4 | 1,322 | 57,800 | 60.0 |
| 4 | the same, with workers not told of shedding | 2 | 106 | cold, `--insist` | 2.2 | 680 | 55,100 | 61.5 |
| 5 | as 3, and the square | 2 | 107 | cold, `--insist` | 2.0 | 160 | 80,600 | 43.0 |
| 6 | as 5, with no lasting shortage | 2 | 107 | cold, `--insist` | **3.6** | 1,497 | 59,600 | 57.9 |
| 7 | as 5 | 2 | 108 | `--insist` | 2.1 | 2,544 | 72,600 | 50.3 |

The independent test's radars, with the build of run 5, had a worst p99 of 0.37 s on three cores and saved all. With a fifth more reports on two cores they had 0.52 s, and saved 91%. No attempt went unanswered in either.
A third run had 11.4 s and saved 22%. It asked for 300 lines a request, at which that test puts all its 54,000 ships in one spot.
