# Two update streams can name different epochs for one version of a track

- State: fixed
- Kind: reads
- Found by: a review of the promises
- Test: `LostShardStreamTest.onlyTheTracksThatCameFromThemWaitAndNothingIsLostOrRepeated`, `UpdateFormatsTest.rowsThatWereHeldBackNameTheEpochThatCommittedThem`

A row that was [held for a dead shard](c2-dead-shard-holds-back-streams.md) is given under the newest epoch that its shard has had in that stream. So nothing said which worker had committed it.

One field had two jobs: it named the commit's worker, and it was the fence, which never goes down in a stream. Released clients rely on the fence, and may drop a row with a lower epoch as a deposed worker's.
So `epoch` stays the fence, and such a row now also has `committed_epoch`. Every stream agrees on that, or on `epoch` where it is absent. Version 1 of the binary stream has no room for it.
