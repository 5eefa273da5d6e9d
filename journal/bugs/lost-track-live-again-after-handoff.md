# After an outage, a lost track became live again when it changed shard

- State: fixed
- Kind: picture
- Found by: an independent test of outages
- Test: `OutageTest.aTrackThatWasLostInItStaysLostInAnotherShard`

Whether a track had been lost in an outage was read off two awake clocks, the sender's and the receiver's. A parcel's time on its way, or a receiver that had resumed
sooner, put the last hearing after the outage. Six of eight boats were then live twice for over a minute.

The [memo](../memo.md) now has the longest downtime since the track was last heard, and a receiver adds any outage of its own that ended after the memo was written.

One independent storm with a node killed had a ship live twice for 48 s. It may have had this cause, but it was not reproduced.
