# A restore that carried on could delete what another restore from the same backup still needed

- State: fixed
- Kind: data
- Found by: an independent test of the fixes
- Test: `RestoreCommandTest.itLeavesThePinOfAnotherRestoreFromTheSameBackup`

It came with [the pins](restore-beside-backup-cannot-finish.md), and was never released. A cluster knows only its backup's time, so a restore could take the other's pin for its own. It now tries its own first.
No data was lost, but the second cluster had to be wiped.
