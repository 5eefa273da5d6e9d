# If every copy of a log is wiped or put back, with no vouch and no archive, reads name no gap for what was lost

- State: fixed
- Kind: reads
- Found by: a review of the fix for old disks
- Test: `KeptObservationsTest.aShardThatIsWipedNamesAGapThoughNoOtherRemembersIt`

With one shard wiped on three real nodes, 463 of 900 reports were gone, and the read called the period whole. [A vouch](old-disks-hide-lost-alerts-and-deeds.md) was the only sign that was used. There are now two more.

- Another shard remembers a transfer that this one has forgotten (`Doubt.isProven`). That also shows a log that was put back, and `LostStretchTest` has it.
- Ships that stay in their cells leave no such memory. So the registry notes, once for each shard, a time at which its log has run. A log that began later has replaced that one.

A wiped log cannot say when its forerunner began, so its gap is all the time before it. An archive that has a part of that time names the exact rest instead.

If all disks of the cluster go back together, nothing can tell that from a power cut. Nor is there a sign if one shard's copies all go back across a reboot, and it exchanged nothing with another
in the lost time. Renewing the registry's note would show that, at the price of a write to the controller for as long as the cluster runs.
