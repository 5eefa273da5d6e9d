# A call that its own sensor's cancellation overtakes raises a second alert

- State: fixed
- Kind: distress
- Found by: the cluster simulation
- Test: `DistressSignalsTest.aSensorsLastCallIsOverIfItsCancellationOvertakesItThoughItsClockIsALittleAhead`

The sensor's clock was 160 ms ahead of the cluster's, so its cancellation was dated by its arrival. The last call, made 124 ms before it and delivered after it, then seemed the later of the two.
Two words of one sensor are now ordered by its own clock, unless that is over half a second fast.
