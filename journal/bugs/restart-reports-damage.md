# A plain restart before a log's first checkpoint warns of damage, and leaves a folder to delete

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `ReturningDiskTest.aPlainRestartBeforeTheFirstCheckpointSetsNothingAside`

Nothing was lost. A start could not tell a store that had no checkpoint yet from one whose checkpoint was gone, so it set both aside, and a sole replica then kept them for good.

A new store now has a mark, `store-is-new`, until its first checkpoint. The log is never cut before then, so a marked store is simply deleted and filled again. One without the mark is still set aside.
