# After the cluster's time had stepped back, a track's counts by sensor were too high for some seconds each minute

- State: fixed
- Kind: reads
- Found by: a review of the code
- Test: `HistoryTest.aReportCountsOnceWhileItsMinuteIsStoredAfterTimeHasSteppedBack`

After a step back, a minute can be both open and in the store, so readers look in both. While an open minute was being stored, they found the same
chunk twice. Trails and backups now take such a copy once.
