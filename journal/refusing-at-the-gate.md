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
| `Retry-After` is twice the square of refused over served, but not much longer than the shortage has lasted, with jitter by sensor | 1 or 3 s; or no 429 for most, as before | Senders that insist came back every second. Many senders hold a whole sensor back for the longest wait that any of its requests got, so jitter by request would make waves. |
| On crowded cores it is at least 3 s | 1 s | A retry at 1 or 2 s looks like a resend after a timeout, and goes ahead of live reports. |
| A sensor's first 300 ms at a node, resends, and light senders get three times the window | nothing; or the wide window | What was under way at a killed node is 2% of 10 s, and was refused at the next node. The wide window made the next timeouts. |
| The Java client keeps the wide window, and the search for its repeats | one rule for all | It limits what it has under way, and settles doubts by deadlines. |
| A worker that is behind while gateways shed takes that for a lasting shortage | only if its queue grows | The queue can no longer grow. See below. |

A body waits at most 0.9 s for room, or 0.2 s on crowded cores. A burst could wait 2.5 s before, [and the distress in it too](bugs/distress-in-a-large-body-waits-its-turn.md).

**What it costs.** On crowded cores, a plain body of over 2 KiB can get 429 though it repeats saved reports. Its sender concludes what it could before: this attempt saved nothing, and an earlier one may have.
But it can no longer conclude from a 429 that no earlier attempt *had* been saved by then, unless it sets `Harbor-Resent`. A reply with status 200 still never refuses a repeat.
[Answers that take over 2 s](bugs/slow-answers-close-the-window.md) now leave a sender only the window's fixed part. With syncs delayed by 0.4 s, an independent test saved 458,000 reports where 0.14.0 saved 528,000, in one run each.
A slow upload waits for room twice, so its 429 can take 2 s.

## What failed

- **A narrow window hid the flood from the worker.** In the seeded rig, beside a flood of new ships, the worker saw a tenth of it, took 316 births, and known ships lost 1,166 of 1,647 reports in 6 s, with waits of 3.1 s.
  Now a gateway that sheds asks for repeats five times a second, and a worker that is behind heeds that at once. They then lost none in those seconds, and waited 1.2 s.
- **Leaving all refusals to the gateway,** with no lasting shortage in the worker, saved a quarter less on two cores and broke the promise (run 6). Whole scans make fewer false tracks than packets that are lost at random.
- **A `Retry-After` in proportion to the shortage** left six retries for each first refusal, and the event loops had a third of two cores. The square saved 80,600 a second for 55,100 (runs 4 and 5, which also differ in whether workers were told).
- **Refused bodies that all kept their places equally long** came free together, and the burst that followed was refused in turn. The model saved 169 of 200, and 132 with twice the weight for half as long. The time is now drawn at random.

- **A cold worker did not heed the shedding,** and promised waits of over 2 s. A request waits for its slowest shard, so another shard's early refusal went unheard. That broke the promise in runs 9, 11, 12 and 18, and not in 14 and 17.
- **Opening the narrow window for what workers thin out** seemed right, since it is there to bound the wait, and did well in run 14. But the gateway then reads more as workers save less, and takes their cores. Runs 15 and 16 collapsed with it, on a slower host. It was taken out on that reasoning, but run 21 collapsed without it, so that is not shown to be the cause.
- **The square alone** took one flush on an idle cluster for a lasting rate, and asked for up to 30 s. An independent test saved 57 and 73% of the flush, where 0.14.0 saved 99. With the bound by the shortage's age it saved all.
- **An equal share of the bytes under way** refused a fifth of a light sender's bursts beside a flood, in another independent test. Light senders now have three times that share. That test then passed, though 3 of 16 bodies were still refused at the flood's onset.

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
| 8 | a smaller fixed part, and warm workers heed shedding | 3 | 201 | `--insist` | 1.4 | 362 | 146,800 | 0.4 |
| 9 | and repeats sought where that is cheap | 3 | 210 | 20 s | **21.2** | 207 | 144,300 | 0.7 |
| 10 | before | 3 | 210 | 20 s, twice | 2.0, 1.8 | 527, 483 | 121,300, 93,600 | 16.5, 35.6 |
| 11 | as 9, with a bound on new sensors | 3 | 210 | 20 s | 2.5, and **23.4** in its first 5 s | 227 | 105,600 | 27.3 |
| 12 | and 3 s at least; other programs on its cores | 3 | 210 | 20 s | **25.9** | 414 | 63,300 | 56.4 |
| 13 | and a window of 0.7 s that counts what is thinned; alike | 3 | 210 | 20 s | **27.8** in its first 5 s | | 76,400 | 48 |
| 14 | as 12, counting what is thinned, and cold workers heed shedding | 3 | 210 | 20 s | 1.2 | 16 | 117,200 | 19.3 |
| 15 | and the bound by the shortage's age, and light senders | 3 | 301 | `--insist` | **22.1** | 9,759 | 71,300 | 53.6 |
| 16 | | 2 | 302 | `--insist` | **30.0** | 373,569 | 11,700 | 92.2 |
| 17 | **the last:** what is thinned does not count | 2 | 210 | 20 s, `--insist` | 1.3 | 13 | 40,100 | 72.4 |
| 18 | the same, but only warm workers heed shedding | 2 | 210 | 20 s, `--insist` | **24.6** | 206 | 43,500 | 70.1 |
| 19 | before | 2 | 210 | 20 s, `--insist` | **28.8** | 38,553 | 15,200 | 89.5 |
| 20 | the last | 3 | 311 | `--insist` | **15.6** | 2,152 | 144,300 | 1.4 |
| 21 | the last, beside a full test suite | 2 | 312 | `--insist` | **29.8** | 205,184 | 16,700 | 88.9 |

**So the promise is not kept in every 10 s.** Run 20 had at most 1.1 s through its cold start, the flush and the kill, and broke it in seconds 85 to 95, while the killed node was coming back. That was not traced.
Run 21 kept it until the flush, and then collapsed as run 16 did. The last build was not run on four or six cores, nor through a whole storm without `--insist`. Two runs of `faults overload` were broken off, so the Java client's flood was not measured either.

The machine's load rose from about 45 to between 70 and 120 after run 9, and the same work then took much longer, so only neighbouring runs compare. A report counts as saved in the second in which it was due, even if a retry saved it after the load's end. That flatters the runs of 20 s: in run 14 the nodes saved about 57,000 a second at the time.
Run 13 also counted one report as lost. It was most likely saved in the last instant of the yardstick's wait, which now lets its last attempts end first.

**70% of the best steady rate is not shown.** That rate was not measured. Three cores carry the whole storm on a quiet host. Two saved half of it in run 7, and a tenth in runs 16 and 21, whose hosts were busier and whose builds were later. Which of those matters is not known. They save least from a cold start, where reports that are lost at random keep the workers starting tracks.
Refusing whole sensors, and always the same ones, might mend that. It was not tried, since their water would go dark with nothing to tell the officers.

The independent test's radars, with the build of run 5, had a worst p99 of 0.37 s on three cores and saved all. With a fifth more reports on two cores they had 0.52 s, and saved 91%. No attempt went unanswered in either.
The build of run 15 had 0.82 s on three cores, and saved all. Another run had 11.4 s and saved 22%. It asked for 300 lines a request, at which that test puts all its 54,000 ships in one spot.

## The last build on a quiet host

These are whole storms on 874d3ebc, four at a time on separate cores, with no CPU withheld. Each cell has the worst 10 s p99 of accepted reports, and then the shares that were refused at least once and never saved. None lost or doubled a report.

| cores | a kill, seed 1702 | a kill and `--insist`, 1701 | `--insist` and no kill, 1703 |
| --- | --- | --- | --- |
| 6 | 0.7 s; 0.82%, 0 | 0.4 s; 0.01%, 0.01% | 0.12 s; 0, 0 |
| 4 | 0.7 s; 0.55%, 0.01% | 1.2 s; 5.9%, 0.05% | 0.9 s; 0.65%, 0 |
| 3 | **5.2 s**; 38%, 11% | **29.4 s**; 63%, 55% | 1.2 s; 53%, 33% |
| 2 | **29.8 s**; 91%, 91% | **28.9 s**; 92%, 92% | **30.3 s**; 92%, 92% |

So the promise holds on four cores and more. On three it holds through the flush and the kill, and breaks once the killed node starts again on the same cores. On two, the run that was read kept it until the flush, but saved only 11,000 to 18,000 a second,
where run 7 saved 72,600. A busy host is therefore not the cause. The changes since that run are the first suspects. In the four worst runs the load also ran out of files. A takeover on six cores still refuses a little.
