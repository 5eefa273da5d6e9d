# In a ship's log, a slow radar clock shows ships twice

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `RadarTargetsTest.inALogTheSatellitesTimeOutranksASlowRadarClock`

A target's time set the log's clock. `RadarClock` now measures it against the satellite receiver's, and corrects an offset of over
10 s.
