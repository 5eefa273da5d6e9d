# A backup makes a deed for each minute of each shard, and so pushes out the audit log

- State: fixed
- Kind: data
- Found by: an independent test of access
- Test: `AuditEventsTest.onlyAFurtherPageOfAGrantedExportIsNoDeed`

Each item has its own query, and so counted as another export. [The same fix](export-missing-from-audit.md) takes the items for parts of one.
