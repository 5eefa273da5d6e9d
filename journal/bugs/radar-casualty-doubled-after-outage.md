# After a short outage, the alarm of a lone casualty that only radar sees stayed on her old track, while she went on as a calm one

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `AlarmLifeTest.aLoneCasualtyThatOnlyRadarSeesKeepsItsTrackThroughAnOutage`

The outage counted as her silence, so she was taken to have sunk. One of under three minutes no longer does, if no ship that her shard knew can have come to her place (`Tracing.excuseLoneCasualties`).
Otherwise a boat at the wreck gives the same plots as she would, and the alarm stays there (`aBoatThatHasComeToTheWreckInAnOutageDoesNotTakeTheAlarm`).

On a real node that was down for 70 s, all six alerts now stayed on the tracks with the plots.
