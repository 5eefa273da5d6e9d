# During an upgrade, a node of 0.13.0 that takes over a shard just after a zone has changed misjudges ships that passed before the change

- State: open
- Kind: rules
- Found by: an independent test of the zones' history
- Test: `EarlierWorkerTest.itJudgesAWayByTheZonesOfThatTime`

That release looks for a zone's history in two tables of the shard, which [this one no longer writes](../zone-history.md). So it judges the way between two reports by the zone's present shape alone.
The change and the takeover must both fall between those reports. On three real nodes, of which one ran 0.13.0 and took two of six shards, 8 of 45 ships were missed or wrongly called.
The manual says to leave zones unchanged while nodes are being upgraded.
