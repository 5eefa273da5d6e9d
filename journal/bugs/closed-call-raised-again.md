# A repeat of a closed call raises a new emergency once its ship has a track on another shard

- State: fixed
- Kind: distress
- Found by: an independent test of the watch's work
- Test: `DistressPropertiesTest.noRepeatRaisesWhatWasClosedWhereverItsShipIsFound`

Only the alert's own shard knew of a close. See [what has ended](../whose-signal.md#what-has-ended).
