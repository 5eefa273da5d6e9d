# Each backup deleted the deeds that the cluster had dropped, though it had the last copy

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `AuditLogTest.withNoArchiveNobodyPushesOutTheirOwnDeeds`

A row that was gone counted as deleted on purpose. Such deeds now go to the [overflow](own-deeds-pushed-out-without-archive.md), whose files a backup keeps for good.
Those that overflow between a run's listing and its copy of the table are given with the table.
