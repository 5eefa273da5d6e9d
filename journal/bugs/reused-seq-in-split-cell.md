# A reused `seq` is saved twice within one 18 km cell, once two shards share that cell

- State: fixed
- Kind: data
- Found by: an independent record of requests
- Test: `SplitCellTest.aReusedSeqIsRefusedThoughTwoShardsShareTheCell`

Each shard looked only among its own ids. Those that share a cell now send each other the ids that they have committed in it (`SharedCells`).

Nobody waits for that word. So two reports that reach the two shards within one commit, or in the moment of a takeover, are
both kept. To rule that out a shard would have to stop while the other is down, as for [different cells](a4-one-id-listed-twice.md).

**The cost.** For each report in a shared cell, about 8 bytes go to each other shard that has a part of it, and stay in its worker's memory for a minute.
