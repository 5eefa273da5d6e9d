# A hold of distress stopped following its casualty once it was edited, and lacked the casualty's earlier tracks

- State: fixed
- Kind: data
- Found by: an independent test of the archive's fixes
- Test: `HoldsTest.aHoldThatGetsANoteGoesOnFollowingItsCasualty`, `HoldsTest.aCasualtysWayIncludesItsTrackFromBeforeAGap`

Any put made the hold its supervisor's, even one that only added a note. It now stays automatic unless the put gives up some of its area or time.
And the way was read only from the alert's present track. The ended tracks of its identity are now read too.
