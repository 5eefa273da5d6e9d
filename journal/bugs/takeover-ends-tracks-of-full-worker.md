# A takeover ends the tracks of anchored ships on a worker that holds over 400,000

- State: fixed
- Kind: picture
- Found by: an independent test at scale
- Test: `TakeoverTest.aWorkerThatIsNearlyFullEndsNoShip`

Above 400,000 tracks and ghosts, a live track with one report ended after 3 s of silence, unless its fix vouched for it. A takeover forgot that:
see [takeover-ends-anchored-ships](takeover-ends-anchored-ships.md).

The rule for a crowded worker now counts only its own tracks, and ends none that is on the screen.
