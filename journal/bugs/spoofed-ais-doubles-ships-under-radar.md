# Spoofed ships were live twice: under their names far away, and nameless at their echoes

- State: fixed
- Kind: picture
- Found by: an independent check of 0.9.0
- Test: `TransponderTest.aShipThatRadarHoldsKeepsItsIdAndNameWhileItsFixesJumpAway`

The far fixes now have a track that is unconfirmed until the ship's own fix is overdue, and then hidden, on whichever shard they fall; see [the transponder's record](../transponder-record.md).
