# Two MAYDAYs that officers entered for two boats become one if the tracker merges their tracks

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `OfficersCallsTest.callsForTwoBoatsStayTwoAlertsIfTheirTracksAreMerged`

A track had one alert, so closing it ended both calls. Calls for different chosen tracks, with no identity in common, now stay two alerts on the surviving track, which shows the graver.
