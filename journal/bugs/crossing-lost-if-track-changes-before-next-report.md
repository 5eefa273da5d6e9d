# Playback, passages and incidents missed a ship that was in the area between two reports, if she left the screens or called before the next

- State: fixed
- Kind: reads
- Found by: an independent test of the clients
- Test: `SlowReportersTest.eachViewListsEveryShipWhoseWayWasInIt`

The search for her next point stopped at any change after the period, though that had no point. It now goes on until a point. Her way on from a point
inside the box, while no screen showed her, counted for nothing either, and is now among the `crossings`.

On a real node, history, passages and the incident now list both ships of the case that showed it.
