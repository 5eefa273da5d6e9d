# One request with a spiky shape stops everyone's reads on a node

- State: fixed
- Kind: stalls
- Found by: an independent test of access
- Test: `OrderJsonTest.aStarThatWouldTakeLongToCheckIsRefusedAndACircleAsDetailedIsNot`

JTS validates a polygon by comparing all edges whose boxes meet, which for a star is all of them. `Figure.check` now counts those first, and refuses a shape at ten million. A stored zone is no longer validated again when it is read.
