# Before `finalize`, a zone that is put again after a start from old disks is restored in its superseded form

- State: fixed
- Kind: data
- Found by: an independent test of backups
- Test: `EditionsTest.aBackupCanSeeThatAZoneWasPutAgain`

A backup lets a lost row go when the cluster's value changes, and puts were stamped to differ only from level 3. They now are at every level, since 0.12.0 passes over the stamp.
