# A large cluster that is overloaded can take up to 10 s to publish accepted reports

- State: fixed
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `ShortOfTimeTest.aWorkerAcceptsNoMoreThanAnotherNodeCanPublish`, `GossipTest.everyNodeHearsOfALastingLagOfAHealthyNodesReaders`

On 0.5.0, 48 nodes at 8 million reports a second were late on 9 of 18 coasts, and five busy nodes of 2 cores had a reader 40 s behind.

**The cause,** as far as it is known: a worker heeded only its own node's publishing, and a reader's node must publish every shard.

**The fix.** Each heartbeat says how far its node is behind with streams, views and compression, once that has been over a second for two beats. Workers heed the worst node that is up, ready and not slow.
We had feared that one node could then close the cluster. So a worker heeds it only while it admits a quarter more than it did while readers kept up (`ShortOfTimeTest.readersThatStayBehindCostTheUsualLoadNothing`).

**What it costs.** A node whose readers stay behind keeps the cluster near its usual load, so a storm is then refused in part. A new worker takes its first 5 s as usual, so a takeover in a flood weakens the limit.
Heartbeats have a new field.

It was run on [three real nodes](e1-gzip-streams-lag-in-flood.md), one of which had the lagging readers. The case of 48 nodes was not run again.
