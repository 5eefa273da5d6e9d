# After a vouch for old disks, reads claimed to be whole for the lost stretch

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `LostStretchTest.whatAVouchForOldDisksHasCostIsAGap`, `OldAlertsTest.whatAShardMayHaveLostWithItsDisksIsAGap`, `AuditLogTest.theTimeThatOldDisksMayLackIsNamedToThoseWhoReadIt`

Only a restore noted a gap. Now each replica notes the time between the last commit before a vouch and the first after it, as it does a restore's outage. Nodes copy that to the registry within a second (`Outages`), for the readers of alerts and deeds.
A vouch for current disks gets the gap too, since nothing can tell it apart. [A loss with no vouch for a shard](loss-without-vouch-names-no-gap.md) remains.
