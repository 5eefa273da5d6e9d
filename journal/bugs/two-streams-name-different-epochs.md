# Two update streams can name different epochs for one version of a track

- State: unavoidable
- Kind: reads
- Found by: a review of the promises
- Test: `LostShardStreamTest.onlyTheTracksThatCameFromThemWaitAndNothingIsLostOrRepeated`

A row that was [held for a dead shard](c2-dead-shard-holds-back-streams.md) is given under the newest epoch that its shard has had in that stream.

Its earlier versions are with the dead shard, so it must wait. If its own shard gets a new worker meanwhile, the stream has four choices. It can hold back all that worker's updates, which stops a sound part of the picture; leave out rows, which loses their reports;
give the row's own epoch after a newer one, which is how a deposed worker's update looks; or name the newer epoch, whose worker took the row over. Only the last keeps the five promises.
