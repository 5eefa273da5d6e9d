# Adding an archive deleted at once what `history_hours` was keeping beyond its retention

- State: fixed
- Kind: data
- Found by: an independent test of the archive
- Test: `NodeFileTest.anArchiveKeepsAtLeastWhatTheNodesWereToldToKeep`

Nodes keep nothing longer than the archive does, whose default is 30 days, and a new archive had no day of grace. A `history_hours` that is set is now the least retention, and a new archive waits a day.
