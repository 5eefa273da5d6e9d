# After a vouch, a track stays on two shards, and its steadily reported ship leaves every screen

- State: fixed
- Kind: picture
- Found by: an independent record of requests
- Test: `ClusterSimulationTest.waitsForASilentShardAfterARewind`

The rewound shard asked the others for 2 s which of its tracks they held, and never again. One had no worker yet, so the stale copies stayed, with
versions that the longer outage had raised above the true ones.

Asking on, and giving the tracks up later, would come too late: the stale versions would be published by then. The shard now
[waits](a1-applied-twice-after-rewind.md) before it commits anything.
