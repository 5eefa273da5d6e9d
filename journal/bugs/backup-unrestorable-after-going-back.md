# One backup before `finalize` left a folder that the earlier release could never restore

- State: fixed
- Kind: data
- Found by: an independent test of backups and upgrades
- Test: `BackupRunTest.tablesThatAnEarlierReleaseWouldRefuseAreKeptOutOfItsSight`

The listing had tables that 0.10.0 refuses, and a folder never drops an item.

`BackupTable` now gives each table's level, and those that an earlier release lacks go under `later_items`, which it passes over.
Leaving them out until `finalize` would have left them without a backup. A run also mends a folder that 0.11.0 or 0.12.0 spoiled.
