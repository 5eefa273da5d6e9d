# After a takeover or a handoff, a ship that was wrongly merged stays hidden far beyond 400 m

- State: fixed
- Kind: picture
- Found by: an independent test of the record
- Test: `CorrectionsTest.mergedShipsComeApartAfterFourHundredMetresWhateverTakeoversAndHandoffsCome`

The 400 m count from the gap between the two at the merge. The row did not keep that, so each new owner began again.

Memo format 3 keeps it to 4 m, modulo 16 km. To make room, the birth of such a track is kept in whole seconds.
