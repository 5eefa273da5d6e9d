# A call by position that is resent while the nodes restart raises two alerts

- State: fixed
- Kind: distress
- Found by: an independent test of the clients and connectors
- Test: `OfficersCallsTest.resendsToOtherShardsLeaveOneAlertAndNoneOnceThatIsClosed`

57 of 100 calls had two. Two tries of one call went to two shards, and an alert with no identity never looked for its twin.

Such an alert now tells every shard its keys when it is raised or arrives. The later twin's letter always finds the earlier, and the two are merged on the lower shard. That holds for a sensor's calls too.
