# An officer could erase everybody's deeds in seconds, even with a healthy archive

- State: fixed
- Kind: data
- Found by: an independent test of the limits
- Test: `AuditLogTest.aFloodDropsNothingWhileTheArchiveWorks`

2,000 long notes filled the registry's share between two tidyings, and the oldest quarter went. `SavedDeeds` now hands deeds to the archive once the share is a quarter full, and waits for it when it is full.
With no working archive, they go to the [overflow](own-deeds-pushed-out-without-archive.md).
