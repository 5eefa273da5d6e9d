# A backup lacked the closed alerts that moved to the overflow while it ran

- State: fixed
- Kind: data
- Found by: an independent reading of the backup
- Test: `BackupRunTest.alertsThatOverflowBetweenTheListingAndTheReadOfTheirTableAreCopied`

The overflow's files are listed at the start, and the shards' alerts are read later. With no archive, alerts that a shard dropped in between were in neither until the next backup, and no gap said so.

A run now ends by asking for the files of alerts again, and copies the new ones. The audit log meets the same race by a time, but shards drop alerts in no common order. A second listing would have made a second entry in the audit log.
A node of 0.14.0 cannot answer, so a backup through one is as before.
