# An archive that hung raised its alert only after minutes

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `ArchiveTest.aStoreThatHangsIsNoLongerInDoubtAfterAMinute`

The alert needed a second failure of the same shard, and each shard's attempt first waited for its timeout. A failure that nothing has cleared for a minute now raises it too.
