# One list of alerts on every screen

**The problem.** The console decided for itself what was an alarm. It polled `/v1/emergencies`, matched rows by track and identity, guessed at new calls from episodes and silences, and asked history
what it had missed in a gap. An acknowledgement lived in one tab, and nothing made a sound. The cluster now stores alerts, so all that deciding is deleted. The page keeps the highest version of each.

**Where the stream lives.** A browser has six connections to a node, in each of two pools. Views already take one pool, so that six windows do not hold up ordinary requests.

| option | verdict |
| --- | --- |
| A stream in each window, in the views' pool | Three windows fill it, and a test holds us to six. |
| The same in the other pool | Six windows stop every other request, acknowledgements too. |
| Reopen the stream each second | Up to a second later, and 200 handshakes a second for 200 officers. |
| One window leads, by a Web Lock | Locks need HTTPS or loopback, and a hidden leader's timers are slowed. |
| **A shared worker with one feed for each token** | Chosen: one connection for all windows. Windows ask it for news, so it needs no word of their closing. |

These were compared on paper.

**Missing shards.** A list that lacks a shard drops nothing, since the alert may only be out of reach. The stream will not tell of one that was closed meanwhile, so the list is read again once it is whole. A node that lacks
a shard for 4 s is left for the next, because it may be the one that is cut off.

**Order.** The server lists by priority first. The page puts what is unacknowledged first, or a warning that sounds could lie under a dozen emergencies that are being dealt with.

**Sound** is one looping buffer, because timers in a hidden tab can be a minute late. It stops only when the cluster has saved the acknowledgement. During an outage that would leave no way to stop it, so there is a
silence of 30 s, which a new alert breaks. The notice that sound is blocked takes no room: as a bar it would vanish under the very click that allows sound, and move what the officer aimed at.

**A shared list moves by itself.** When a colleague acknowledges the top alert, the next slides under this officer's pointer, and a click would silence it on every screen unread. The guard against double clicks did not cover that.
A click on Acknowledge is now ignored for 400 ms after waiting rows have moved. A key is not, since the focus stays with its row.

**Measured** in one run, with three nodes, 1,500 simulated objects and Chromium on three cores of a busy machine, from posting a beacon's report to the change in the page. Each of the first two rows is 40 beacons.

| case | median | slowest |
| --- | --- | --- |
| Under 50 alerts open | 28 ms | 81 ms |
| 3,000 open | 47 ms | 84 ms |
| The last of 3,000 in one request | | 1.3 s |
| The page's own node frozen just before | | 2.7 s |

**Not covered.** The stream's cursors have no time, so the page cannot tell that a link delivers them steadily but late. Only the picture's own warning shows that.
