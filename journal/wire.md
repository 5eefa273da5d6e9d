# The wire: requests, JSON and frames

**The problem.** At 150,000 observations a second in JSON, HTTP, parsing, routing and the update stream took about a fifth of all CPU. Half of that was not in
reading or writing JSON, but in the 600 requests a second, each of which woke four threads.

**The roofline**, in ns an observation at that load, on a virtual machine where a wake-up and its system calls cost about 60 µs.

| part | floor | how it is worked out |
| --- | --- | --- |
| HTTP | 500 | Two wake-ups a request, one to read and one to answer, at 250 rows a request |
| Reading JSON | 150 | A prototype with no validation, escapes or spaces |
| Writing JSON | 130 | A prototype with no identities or courses |
| Routing | 40 | One cell a row |

**Method.** `cpu.py --format json --rate 150000 --stages` on an 8-core AMD EPYC virtual machine, three runs of each build in turn. That machine's speed moved by a
third between runs, so each part is given as a share of the tracker's time in the same run, which none of these changes touches.

| change | part | before, % of the tracker | after |
| --- | --- | --- | --- |
| Keys, numbers and ids are written as whole words | stream | 17.7, 17.5, 17.2 | 16.3, 16.3, 15.9 |
| The event loop reads a usual body itself; no WebSocket handler | HTTP | 34.7, 35.7, 30.1 | 32.4, 27.2, 27.1; and with the next change, 35.8, 33.3, 33.4 |
| JSON batches are sized once | parsing | 13.9, 14.9, 14.0 | 13.4, 13.1, 13.2 |
| The router is polled on a new worker, and otherwise every 100 ms | timers | 6.9, 6.4, 6.6 | 5.6, 4.9, 4.9 |

The first three were in one build, but each acts on a part of its own. Together they are worth about 2% of all CPU, and **the gain in HTTP is within the noise**.
Timers also fell from 13% to 6.6% in that first build, for a reason that we did not find.

## Wrong guesses

- We expected words to halve the writing of JSON. It gained 7% of the stream's time: unpacking rows, lineage and the copy into the socket remain.
- We expected the reader's wake-up to be a fifth of a request. Most of a request is the kernel's, on the way in and out.

## Tried and not kept

| idea | result |
| --- | --- |
| The client batches for 10 ms, not 5 | HTTP fell to 27.6, 29.0 and 27.7%, which is 1.5% of all CPU. The median wait rose by 1 to 3 ms. |
| The JVM's usual inlining | At 400,000 a second, from second 50: 8,037, 9,418 and 6,860 ns against 7,839, 7,675 and 6,761, and the cold start refused twice as much. It may still pay after some minutes. |

## Not built

One open stream for each sender would save the parsing and routing of HTTP, about 40% of that part, but no wake-up. The JDK's client cannot read replies while it
sends, so it would be a WebSocket, with failover, revocation and the memory budget made again for it. HTTP, reading and writing are each still two to four times
their floors.

## Frames

Views followed a beat of 50 ms, and a whole coast got a frame every 250. Once busy workers committed on every 25 ms beat, frames were made to follow that, and a
whole coast gets one every 125 ms. At 400,000 a second with 200 officers, that took a whole coast from 2.7 to 3.7 MB a second. Together with the shorter
beat, p99 fell from 106 to 123 ms to 68 to 76 for local views, and from 303 to 327 to 166 to 178 for the whole coast. The two were not timed apart.

## Streams that fell behind with cores idle

In a flood of 750,000 a second, compressed JSON streams fell 8 s behind while the nodes were a fifth idle. A stream that was behind encoded 2 MB, waited for its
compression, and then waited for the write. Compression now begins as soon as a piece exists, and the few streams that are catching up may have 16 MB under way.

**That did not cure it.** In three later audits the streams still fell 8 to 12 s behind. The nodes had idle CPU and short send queues, and the readers' machine was
nearly full, so the cause is not known.

## A mistake in the measuring

Until 5fbb8ea6, `cpu.py` asked node 1 for all three nodes' counts. Every absolute time from it before then, in this and other entries, is off by that node's share
of the rows, which was up to a fifth. Shares within one run are right.
