# A damaged or missing object of the audit log was read as true

- State: fixed
- Kind: data
- Found by: an independent test of the archive
- Test: `AuditLogTest.whatAKillLeavesIsPassedOverAndDamageIsNamed`

Objects had random names, and nothing referred to them. Each is now named by its hash, and damage gets 500 with that name. The registry counts each day's objects, so a missing one, or a replaced archive, sets `dropped_until`.
Objects that earlier releases wrote have nothing to be checked against.
