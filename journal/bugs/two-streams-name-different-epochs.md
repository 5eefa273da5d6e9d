# Two update streams can name different epochs for one version of a track

- State: open
- Kind: reads
- Found by: a review of the promises
- Test: none yet

A row that was [held for a dead shard](c2-dead-shard-holds-back-streams.md) is given under the newest epoch that its shard has had in that stream, so that epochs never fall.
