# Beside a dead shard, an old cancellation holds up a feed's new calls for up to 34 s

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `FeedTest.aCancellationThatWaitsHoldsUpNoCall`

Since 0.9.0 a node [answers 503](cancellation-dropped-beside-dead-shard.md) to a cancellation whose track may be on a shard that is down. The feed then tried every node, for 15 s on each that was paused. New calls waited on the same thread.

Cancellations now have a thread of their own. Their times, and not their order of arrival, decide between them and calls. A round that every node turns down marks no node as failed,
so the next call does not begin at a paused one. With two of five real nodes paused, each call was listed after 4.2 s, as from a feed that had heard no cancellation.

An outcome such as `waiting` was not chosen, since older senders would have taken it as final.
