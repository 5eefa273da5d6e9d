# When a frozen position thawed, the old track stayed live beside the new one

- State: fixed
- Kind: picture
- Found by: an independent check of 0.9.0
- Test: `TransponderTest.aShipWhosePositionThawsKeepsItsTrack`

The ship's reach now counts from when its position froze, so it keeps its track. If the true position lies on another shard it gets a new one, and the old gives way at once; see [the transponder's record](../transponder-record.md).
