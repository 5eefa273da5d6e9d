# After a run against an old disk, backups of the right one left out live zones and lists

- State: fixed
- Kind: data
- Found by: an independent test of the backups' fixes
- Test: `BackupRunTest.nothingIsLeftOutWhenTheRightDiskComesBackAfterAnOldOne`

[Leaving out revived rows](backup-forgets-cancellation-after-rewind.md) assumed that the last run had seen everything before the cluster's last leap, which is false if that run saw another history. No release had this.
The manifest now has the registry's whole lineage, and every edit since the two histories parted counts as new.
The case that showed it passes on a real node.
