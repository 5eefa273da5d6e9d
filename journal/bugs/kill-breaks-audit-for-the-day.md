# A node that was killed while it archived deeds left that day's audit log unreadable

- State: fixed
- Kind: reads
- Found by: an independent test of the archive
- Test: `AuditLogTest.whatAKillLeavesIsPassedOverAndDamageIsNamed`

The reader parsed the half-written temporary file. It now takes only finished objects. The store still lists the others, so that they expire.
