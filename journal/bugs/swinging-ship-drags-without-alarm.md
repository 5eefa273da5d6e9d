# A ship that swings at anchor and then drags raises no alarm

- State: fixed
- Kind: rules
- Found by: an independent test of the fixes
- Test: `EvidenceTest.aShipThatSwingsAtAnchorAndThenDragsIsCalled`

The fix for [slow drags](slow-drag-ends-and-repeats.md) also made the anchor count as down only under 0.25 m/s and within a few metres. Ships sheer more than that.
That part is undone: a minute under 0.5 m/s is rest again. It costs [a false alarm for a drifting boat](drifting-boat-called-dragging.md). No release had this bug.
