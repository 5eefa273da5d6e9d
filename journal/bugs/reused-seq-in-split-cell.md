# A reused `seq` is saved twice within one 18 km cell, once two shards share that cell

- State: open
- Kind: data
- Found by: an independent record of requests
- Test: `SplitCellTest.aReusedSeqIsRefusedThoughTwoShardsShareTheCell`

Each shard looks only among its own ids, and learns the other's only as the part moves. Nothing is lost. No fix has been tried.
