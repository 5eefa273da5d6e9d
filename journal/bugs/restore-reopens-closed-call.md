# A restore brought a closed MAYDAY back as active, if its shard had dropped it between two backups

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `BackupRunTest.anAlertThatWasClosedAndDroppedBetweenTwoRunsIsRestoredClosed`, `OldAlertsTest.aBackupIsToldOfADroppedAlertThatItAsksFor`

It takes 20,000 closes on a shard between two runs. The folder kept the last version that it had seen, which was open.

A run now asks for each open alert that it holds and the shards lack (`DroppedAlerts`), and takes the closed version from the overflow or the archive. If neither has it, the alert stays open, and the next run asks again.
