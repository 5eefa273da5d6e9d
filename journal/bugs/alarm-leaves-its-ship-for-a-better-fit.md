# An alarm left its own ship once she had sailed on and stopped, or for the track of her own repeated call

- State: fixed
- Kind: distress
- Found by: an independent test of [the fix before](call-stays-on-near-namesake.md)
- Test: `DistressSignalsTest.aCallFromAShipsOwnPlaceStaysWithHerWhereverSheStops`, `DistressSignalsTest.aCallWithAnOldPlaceDoesNotLeaveItsShipForTheTrackOfItsOwnRepeat`

Both came with that fix, and were in no release. It asked anew at each review whether the track fitted the call, and a ship that has stopped seems unable to have come from it. A far namesake under way then fitted by its speed.

Only a track that did not fit when it was chosen is now left, and only for one within two miles of the call that is more than a call itself.

On three real nodes both alarms now stay with their ships. The second case then shows [the cost of keeping an alarm in doubt](repeat-with-old-place-outlasts-cancellation.md).
