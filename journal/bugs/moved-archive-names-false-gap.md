# After an archive is moved whole to another URL, reads of old alerts name a gap though nothing is missing

- State: fixed
- Kind: reads
- Found by: an independent test of the fixes
- Test: `OldAlertsTest.anArchiveThatIsMovedWholeLeavesNoGap`

[Only its URL](replaced-archive-hides-lost-alerts.md) told an archive from a replacement. The registry's row has the period of the alerts that only the archive has, and each end of that is the time of one of them.
An archive that has those two is taken for the same one.

A random id in the archive was not chosen. An old copy would have it too, and would hide a true gap (`anOldCopyOfAnArchiveDoesNotPassForIt`). And the rows of earlier releases have no id.
