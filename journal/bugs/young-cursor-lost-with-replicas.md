# Replacing nodes or disks in turn loses cursors that are 20 s old

- State: fixed
- Kind: reads
- Found by: an independent test of the manual
- Test: `MoveTest.aReplicaThatCopiesACheckpointGetsTheNewestOfTheLogToo`

**How it showed.** After three nodes were replaced one by one, a cursor of 23 s got 410 from every node. Cursors are promised for 60 s.

**The cause.** A new replica got a checkpoint of that moment, and none of the log before it. Once all three were new, nobody had that log.

**The fix.** A copy also brings the log files that were written in the last 90 s. The receiver keeps their sound entries up to the checkpoint. A file that cannot be read is left out, and does not fail the copy. All are left out if the disk is short of room.

**What it costs.** Each copy is larger by 90 s of its log: by the manual's figure, about 600 MB for all of a node's shards at 150,000 observations a second. Older cursors are still lost when every replica is replaced.
