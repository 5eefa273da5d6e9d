# A sender's backlog after an outage

**The problem.** `faults reboot-all` left 19 to 47% of a run unsaved, though reports may be 30 s old and the cluster soon had time to spare. The Java client resent its backlog first, all at once, to cold nodes.
The first refusal then gave everything a deadline of 2 s from its first send, which the whole backlog had missed. Meanwhile live reports queued behind it, and were refused too.

Short deadlines are right [in an overload](deadlines.md), where a late save would break the promise of 3 s. After an outage the backlog is late whatever is done.

**The design.** The client calls it an outage when a request has failed and nothing has been answered for 3 s. What it holds from then is a backlog, and so is what is refused within 3 s of the first save, since shards
come back one by one. A backlog goes newest first, in two requests of 4,000 rows for each worker, and only while live reports are neither waiting nor refused. Its refusals are tried again until it is 30 s old.
It is not marked as resent, which would put it ahead of live reports at the worker.

`faults reboot-all`, one run each, beside other work. The backlog still went oldest first.

| | unsaved before, % | with the backlog | and the 3 s after the first save | longest stall before and after, s |
| --- | --- | --- | --- | --- |
| 20,000 objects, eight cores for all | 23.5 | 3.8 | 0.3 | 8.2, 9.1 |
| 60,000 objects, eight cores | 46.8, under a profiler | | 4.2, not precompiled | 12.2, 10.0 |
| 3,000 objects, three cores | 18.7 | 8.3 | | 15.7, 5.3 |

Oldest first was given up for the tracker's sake. In a replay of a minute's outage it left 93.3% of objects live, and 86% of steady ships [their ids](ids-through-an-outage.md). Newest first left 96.5 and 92%.
With it, one precompiled run of 60,000 objects stalled for 7.7 s, and left 6.0% unsaved.

## Where a start goes

With a core for each node, from the processes' start:

| until, s | |
| --- | --- |
| 3.0 | The JVM, the settings and TLS |
| 4.9 | Opening the logs, the vote gate and the elections |
| 6.2 | Replaying, and asking the other shards |
| 7.7 | The check of ownership. It took 6 s, so the workers went on without it after their 2 s. Each of its two rounds waits for a cold commit on every shard. |
| 10 | The first steps, which review every track |

Compilers take 40% of the CPU throughout. Three small things were cut, and not timed singly. Their shares of a profile at the brief's size were:

- Reading the options of all 25 commands: 0.2 s of CPU.
- Checking a log's unused megabytes for zeros, in a loop that was not compiled yet: 0.6 s.
- Recording a checkpoint's held commits in history, which now runs beside the replica: 2 s.

**Left to try.** `precompile` never restarts its node, so nothing that reads a checkpoint has a profile. A worker could leave its reviews until it may admit. Fetching the heap's pages takes 1.3 s of CPU in the first three seconds.
