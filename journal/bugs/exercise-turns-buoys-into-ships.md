# In an exercise, buoys and satellite positions became live ships, and raised alarms

- State: fixed
- Kind: feeds
- Found by: an independent test of edge cases
- Test: `ObservationDecoderTest.anExportedLatePositionBecomesNoShipUnlessItIsInDistress`

An incident's `observations.jsonl` has late positions, marked by `received`. The decoder dropped that key as unknown, so each was replayed as a live report.

Such a line is now skipped and counted, as a recording's own aids to navigation are not replayed. A feed with `--late` still takes it. One that signals distress or cancels it is still replayed as a report,
since a recording carries no calls, and an exercise without its MAYDAY would be worse than one with a track too many.
