# Just after a worker had restarted, a reused `seq` in a cell that two shards share could be saved twice

- State: fixed
- Kind: data
- Found by: an independent test of the fixes
- Test: `SplitCellTest.aReusedSeqIsRefusedThoughTheSharingWorkersHaveRestarted`, `aReusedSeqIsRefusedThoughTheWorkerThatSavedItDiedBeforeItToldTheOther`

The two reports were 14 s apart, and both were kept. The shards of a split cell tell each other their ids, and a new worker had forgotten what it was told. A worker that died just after a commit had also not told its own.

Every new worker already asks all shards for their cells. Each now answers the first such question with all its ids in the cells that the two share, and the new worker sends its own.
Nobody waits for them, so a report in the moment of the takeover is still [kept beside the other](reused-seq-in-split-cell.md).

**The cost.** At each takeover, a minute's ids of each shared cell are sent again: about 6 MB for a cell with 12,500 reports a second. A worker may hold them twice for a minute.
