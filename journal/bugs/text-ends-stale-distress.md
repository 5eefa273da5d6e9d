# A casualty's safety text ends its acknowledged, stale emergency

- State: fixed
- Kind: distress
- Found by: an independent test of the watch's work
- Test: `DistressSignalsTest.aTextSoundsAStaleEmergencyAgainAndDoesNotEndIt`, `DistressSignalsTest.aCautionEndsNoWarning`

Any news on such an alert raised a new one and retired the old. A lesser signal now joins the alert, and makes it sound again.
