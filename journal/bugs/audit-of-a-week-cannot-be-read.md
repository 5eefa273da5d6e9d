# With an archive in S3, a minute of the audit log took 47 s to read, and six days got no answer

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `AuditLogTest.aReadFetchesOnlyTheObjectsOfItsSpan`

A day has up to 1,440 objects. Each page fetched all those of every day in its span, one after another.
Names now carry their span, sixteen are fetched at once, and a read stops when its page is full (`aFullPageFetchesNoLaterDay`).
Objects that 0.12.0 named gain from the last two.
