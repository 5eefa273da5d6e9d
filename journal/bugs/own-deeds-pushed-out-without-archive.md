# With no working archive, a user can push their own older deeds out of the audit log

- State: open
- Kind: data
- Found by: a review of the code
- Test: `AuditLogTest.withNoArchiveNobodyPushesOutTheirOwnDeeds`

The registry keeps 2 MB of deeds. Whoever has more than an equal share of that loses their oldest when it is full. They are then only in a node's log, and the reply has `dropped_until`.
A fix needs a replicated store on the nodes' disks. Refusing the user's requests would stop an honest officer in a storm.
