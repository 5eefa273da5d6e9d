# A checkpoint that is slow to make may never be copied, and a follower with no room makes its peers hold many

- State: fixed
- Kind: stalls
- Found by: an independent test of the logs, and a reading of the code
- Test: `FullDiskTest.aReplicaThatKeepsAskingForACopyThatItHasNoRoomForCostsEachPeerOne`

**The cause.** Each request for a copy made a new export, which lay for 30 s, and the asker gave up after 10 s. A healthy node was seen with 15 at once. That a slow one is never copied is from reading, and was not run.

**The fix.** A replica makes one export at a time, and offers the last again for 25 s. Asking does not renew it, or a follower that is full for good would pin the log. The asker waits a minute for each answer, since a dead or frozen node is known by its link.

**What it costs.** A peer whose disk has stalled holds a copy up for a minute before the next peer is tried.
