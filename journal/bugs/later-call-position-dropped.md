# A casualty's newer, sharper position is confirmed and thrown away

- State: fixed
- Kind: distress
- Found by: an independent test of the watch's work
- Test: `DistressSignalsTest.aListedCasualtyIsShownAtItsNewestGoodPosition`

An alert kept its first position. Joins and merges now share `Trace.locate`, which weighs a second of age as 5 m of error, so the order of arrival does not matter. A position that loses, and is over a mile off, becomes a note.
