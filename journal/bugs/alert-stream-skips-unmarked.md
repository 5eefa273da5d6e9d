# The alert stream leaves out versions beside a missing shard, and does not say so

- State: fixed
- Kind: reads
- Found by: a review of the promises
- Test: `AlertPictureTest.aDeadShardIsNamedAndHidesNoOthersAlerts`

Waiting for those versions would hide a live shard's alerts, so they are still left out. The next cursor line now lists the alert in `skipped`.
Marking only versions whose forerunner was on an unfollowed shard missed alerts that the list had lacked. So until a stream that began without a shard has caught up, it marks every version but a first.
