# Where the time went when a site was lost

**The problem.** In [the national benchmark](sites.md#the-national-service-on-one-machine), accepted reports took 3.4 s to the stream and up to 8.5 s to screens.

**Wrong guesses.** A calm cluster's long deadline was suspected, and nothing in the traces pointed to it. Six nodes on three cores were no model either: they took 110 s to get ready, and saved 3,500 reports a second.
They did show screens waiting 5 s at a frozen node.

**What found the causes.** The first came from reading, and the simulation then gave the same 3.3 s with no load at all. For the others, a temporary build logged each second's worst time in each stage:
the wait for a worker, the commit, a transfer, a round of the views, and a new view's start.

| cause | cure |
| --- | --- |
| A node with no copy of a shard asked its replicas for news in turn. Silent ones went to the end of the list while the index into it rose, so it could ask the two frozen nodes four times running, at 750 ms each. | Silent nodes are passed over, and probed on the side. The first timeout probes all. A replaced worker is left at once. In the simulation the longest silence fell from 3.36 to 0.87 s. |
| The Java client's readers gave the next node 5 s, and that could be the site's other one. | A third is asked after 300 ms. |
| A resumed stream sent nothing for up to 1 s, if its cursor had commits that only the frozen worker knew of. | It begins with the other shards. |
| A request had its youngest packet's deadline, so an old one could be saved up to 2 s after its own. | In overload, a request's packets are at most 250 ms apart. |
| Readers left one lagging node for another. A view took 2 to over 3.5 s to start there. | They ask `/readyz` first, and [views start sooner](views.md). |
| Each frozen node's workers were shared out without regard to the other's, so two survivors got two each. The controller evened that out 1.6 s later. | Heirs are counted from the lost node onwards. One such handover was still seen in each traced run. |
| Reports waited 2 s for a worker, and a forwarded one 1.3 to 2.2 s more. A flush began no strain, since its rows are stale. | A worker reckons the time from a step to a screen, and takes it off the wait, down to 0.7 s. Records that only pass transfers on are not held back. |

These are the p99s of the worst 10 s, in s, on an AMD EPYC of 32 cores. Each row adds to the one before. The causes were not timed one by one.

| build | stream | screens | void, as the sender was over 1 s late: stream, screens |
| --- | --- | --- | --- |
| Before | 3.4, 3.8 | 8.5, 6.7 | 12.6 |
| The first three cures | 2.6, 4.3 | 5.4, 5.3 | 9.7, 11.5 |
| Deadlines | 2.4 | 4.5 | 3.0, 4.9 |
| Readers stay; a first form of the shorter wait | 2.4 | 3.6 | 3.6, 3.8 |
| Cheaper views; heirs | 2.5, 2.6 | 2.8, 3.0 | 3.5, 3.7 |
| A flush begins a strain | 2.3, 2.3, 2.2 | 2.8, 2.5, 2.5 | |

**What is left.** The margin is thin: one 2 s stretch had 3.04 s to screens. The void runs all broke 3 s, and one had single seconds of 5 and 8 s that its nodes' stages did not explain.
Three of the four were on a host that withheld much CPU. From second 44 to 50, 39 to 76% of reports are refused, since the survivors use 15 of their 16 cores.

**What failed.** Shortening the wait outside a strain kept the queue too short for a strain ever to begin, and refused a burst after one stalled commit. Two tests caught that.
