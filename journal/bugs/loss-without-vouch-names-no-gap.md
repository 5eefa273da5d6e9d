# If every copy of a log is wiped or put back, with no vouch and no archive, reads name no gap for what was lost

- State: open
- Kind: reads
- Found by: a review of the fix for old disks
- Test: `LostStretchTest.soIsWhatWipingEveryCopyHas`

[A vouch](old-disks-hide-lost-alerts-and-deeds.md) is the only sign that is used, and only a shard's, so deeds that the controller alone has lost get no gap either. If all disks of the cluster go back together, nothing can tell that from a power cut.
But where other shards prove the loss, the worker knows of it (`Doubt.isProven`), and could note a gap. That was not tried.
