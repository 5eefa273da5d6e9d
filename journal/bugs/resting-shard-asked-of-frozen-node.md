# After two nodes froze, a reader could wait a second longer for a shard that has no cells

- State: fixed
- Kind: stalls
- Found by: the cluster simulation
- Test: `SiteLossTest.everyReaderIsBackWithTheNewWorkers`

The test had passed by its seed: about half of the others failed. Such a shard commits seldom, and each empty answer made the node ask the next replica, which could be frozen.
An empty answer within the shard's rest no longer counts, and a deposed worker counts as silent though no question was open.

Probing all replicas after an empty answer was a wrong guess. It passed the test's seed, and failed 10 of 24.
