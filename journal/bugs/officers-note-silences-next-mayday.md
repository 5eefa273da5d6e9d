# Once an officer's mark is in an alert, the ship's next MAYDAY makes no sound

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `OfficersCallsTest.aMarkDoesNotSilenceTheShipsNextCall`

It came with [the rule that an officer's call lasts](officers-mayday-lapses.md), and was never released. A new call had sounded because the old alert was stale or cancelled, and such an alert is neither.

It now sounds again wherever another alert would have been replaced: after 15 minutes with no call, after a cancellation, and for a cancellation that a new call has overtaken.
