# A cancellation from a second ship with the same MMSI, some kilometres off, ends the casualty's alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `AlarmLifeTest.aCancellationFromAnotherShipWithTheSameIdentityEndsNoAlarm`

It came with [the fix for a call that has its own track](cancellation-misses-call-with-its-own-track.md), which sent a cancellation to any namesake in distress. Two older paths did the same
if the casualty had sunk before the other ship was heard, or if the cancellation was that ship's first report.

Asking only whether the two are different transponders would have undone that fix, since a sharp call with a wrong place passes for one. A track now knows whether it has its identity from calls alone,
and its row keeps that. On all three paths, a cancellation leaves an alarm that a transponder has placed out of its sender's reach. On three real nodes, 0.8.0 lost the alarm and this version kept it.

A cancellation with no position of its own was [mended later](unplaced-cancellation-ends-namesakes.md). A casualty that was heard just once cannot be told from a call with a wrong place.
