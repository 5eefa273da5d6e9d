# A new stream beside a dead shard showed tracks going back in version

- State: fixed
- Kind: reads
- Found by: an independent test of the replicas
- Test: `NewStreamTest.itRepeatsNothingThatAFollowerShowedJustBeforeItWasCutOff`, `RaftSimulationTest`

With one follower of three dead, a client read the stream on the other, which was then cut off. Its new stream on a third node gave the shard's last three records again: version 307 after 309. That broke promise 2.

**The cause.** A follower whose copy completed a majority committed as it stored, and its node published at once. If its confirmation was lost, the worker did not know of that commit.
But a new stream [asks the worker](../joining-a-stream.md#updates) what clients may have seen, and gives all the rest.

**The fix.** A follower commits only what its leader has. That removed the leader's wait for its own disk and for a partner, which served only the shortcut.
A worker whose machine has yet to apply all that its log has committed no longer vouches for its epoch either. [What it cost](../publishing-after-the-leader.md) is on its own page.

**Why the simulation missed it.** Its clients always resumed from a cursor, and the one test of new streams read on the worker's node. Every simulated log now checks that its leader commits first.
That rule failed on the first seed. The new scene failed on four of its six.

While a worker still runs 0.14.0, its followers of 0.14.0 commit early as before. So a newer node does not believe it (`TestimonyTest`), and goes by the time of the cut.
Until the upgrade ends, a stream that begins beside that worker's dead shard can therefore lack the reports that were in flight.
