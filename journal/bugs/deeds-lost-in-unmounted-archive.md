# Deeds were moved into an empty mount point, and were lost when the share returned

- State: fixed
- Kind: data
- Found by: an independent test of the archive
- Test: `AuditLogTest.anEmptyMountPointTakesNoDeedAndIsNotReadAsEmpty`

The audit log skipped the archive's checks. `DeedShelf` now finds the cluster's own manifests before each read, and before and after each write.
