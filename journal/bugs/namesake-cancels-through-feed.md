# A second ship with the same MMSI ends a real alarm when a feed hears its cancellation

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `AisSignalsTest.aCancellationIsAnObservationUnlessItHasNoPlace`

Two ships 111 km apart shared an MMSI. One called. The other sent a DSC cancellation with its own position, and the alarm ended for good. 0.8.0 kept it.

The feed posted every cancellation to `/v1/calls` as well, without its position. The node saved it at each track of the identity, where the tracker could not tell whose it was.

The feed now posts it there only if it knows no position for the craft, or if it had posted the call there. Those two still go to every track of the identity.

A cancellation that has a position is thus no longer offered again. That can leave a false alarm: see [placed-cancellation-misses-its-call](placed-cancellation-misses-its-call.md).
