# A new call with a position raises no alarm if its feed's slow clock dates it before the ship's last cancellation

- State: open
- Kind: distress
- Found by: an independent test of the fixes
- Test: `CallOrderTest.aNewCallFromASlowClockRaisesTheAlarm`

A feed's clock was 20 s slow. It alone heard a call with a position, 10 s after another feed had passed on a cancellation. No alarm was raised, in 0.8.0 too. The window is the clock's error.

The tracker orders observations by the times that they state, and cannot tell this call from a late report of the cancelled one. A feed would have to correct its times by the cluster's clock. That was not tried.
The test shows the tracker's side only, and such a fix would replace it with one of the feed.
