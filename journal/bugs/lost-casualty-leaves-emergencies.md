# When a silent casualty's track ends, it leaves `/v1/emergencies` and TAK's alarm is cancelled

- State: fixed
- Kind: distress
- Found by: a reading of the code and the manual
- Test: `AlertsTest.aCasualtyWhoseTrackHasEndedIsStillAnEmergency`, `StandardsTest.takKeepsTheAlarmOfACasualtyThatIsOutOfSightUntilItsAlertIsOver`, `DistressSignalsTest.aLostCasualtyIsShownWhereItsTrackEnded`

Both followed the track, and not the alert. A lost alert is now listed under `unplaced`, at its track's last position. A CoT stream repeats the alarm of a casualty that has left its sight until the alert is over, which costs it a read of the alerts in each round that has a casualty.
