# While any shard was down, reads missed tracks that were passing between healthy shards

- State: fixed
- Kind: reads
- Found by: an independent check of clients' records
- Test: `ReadTest.aPartialReadLacksOnlyTracksOfTheMissingShardOrOnTheirWayThere`

With two shards down, 4% of partial snapshots and searches lacked a ship in distress whose cell moved between two others. `Scope` withheld every track
in transit whenever any shard was unconfirmed, since it did not know where the track was going.

It now reads the receiver from the transfer, and withholds the track only if that shard or the sender is unconfirmed. That is enough, because a
receiver publishes a track as it takes it.
