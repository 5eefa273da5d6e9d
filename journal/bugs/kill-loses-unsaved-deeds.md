# A deed that was done while the controller was away was lost if its node was killed

- State: fixed
- Kind: data
- Found by: a review of the code
- Test: `AuditLogTest.aDeedThatIsDoneWhileTheControllerIsAwayOutlastsAKill`

It waited only in memory, and not at all behind 10,000 others. It now goes to a file in `unsaved-deeds` before it proceeds, and is saved from there after a restart. That costs an fsync for each deed while the controller is away.
