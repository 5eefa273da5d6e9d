# A transponder whose position jumped took its ship's name to empty water

- State: fixed
- Kind: picture
- Found by: an independent check of 0.9.0
- Test: `TransponderTest.aShipThatRadarHoldsKeepsItsIdAndNameWhileItsFixesJumpAway`

The ship's track was taken to have lost its transponder to a namesake. It now keeps id and name while scans hold it, and says `parted`; see [the transponder's record](../transponder-record.md).
