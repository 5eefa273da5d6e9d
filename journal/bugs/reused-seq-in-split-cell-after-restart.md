# Just after a worker has restarted, a reused `seq` in a cell that two shards share can be saved twice

- State: open
- Kind: data
- Found by: an independent test of the fixes
- Test: `SplitCellTest.aReusedSeqIsRefusedThoughTheSharingWorkersHaveRestarted`

The two reports were 14 s apart, and both are kept. The shards of a split cell tell each other their ids, and a new worker has forgotten what it was told. No fix has been tried.
