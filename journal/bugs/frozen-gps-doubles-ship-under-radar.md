# A ship whose position had frozen was live there and at its echo

- State: fixed
- Kind: picture
- Found by: an independent check of 0.9.0
- Test: `TransponderTest.aShipWhosePositionFreezesIsShownAtItsEcho`

A fix that repeats a position made under way is now listed on the track that scans see go on, and does not move it; see [the transponder's record](../transponder-record.md).
