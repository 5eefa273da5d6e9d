# One wild speed ended a `meet` alert, which was then raised again

- State: fixed
- Kind: rules
- Found by: `PlantedEventsTest`, seed 8
- Test: `EvidenceTest.oneWildSpeedDoesNotEndAMeetingButALastingOneDoes`

The track of a ship at rest went from an error of 1.4 m to 10 m, and two updates later had a speed of 8.3 m/s, for one update. That was more than the allowance for a swing of velocity, so the alert ended at once.
Speed now only puts a raised alert in doubt, which ends it after 30 s. Parting ends it at once, as before.
Why the track's error and speed jumped is not known, nor which change brought that into this seed.
