# Stopping a node made `cot` cancel the 911 alert of a casualty that was out of its box

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `CotRelayTest.theAlarmOfACasualtyOutOfSightOutlastsAConnectionAndARestart`, `StandardsTest.theCasualtiesOfAnEarlierConnectionAreCancelledAsTheirAlertsEnd`

Only one subscription knew of a casualty that had left the box, or whose track had ended. The next did not name it, and the relay took that silence for
the end of the distress. The relay now names its casualties to each new node, and repeats their last alerts until the node cancels them or shows the
track without distress. Reading `/v1/alerts` in the relay would not do, since a partner's token may not. A partner can now learn whether a track whose
id it has is still in distress, and nothing else of it. The state file is written once a round while an alert stands.
