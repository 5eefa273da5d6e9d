# Any redrawing of a zone lost the `cross` or `exit` of a ship that was just over its edge

- State: fixed
- Kind: rules
- Found by: an independent test of the fixes of the rules
- Test: `EvidenceTest.aShipJustOverTheEdgeOfAZoneThatIsRedrawnStillLeavesIt`

What a rule knew of a track was dropped whenever the shape differed. It now goes only if the track was clearly outside the new shape at its last update.

On a real node, the ship now raised both `cross` and `exit`.
