# The alarm of an aircraft with no identity never ends

- State: fixed
- Kind: distress
- Found by: an independent test of the tracker
- Test: `AlarmLifeTest.oneCallHoldsForFifteenMinutesThroughCalmReportsAndTakeovers`

An aircraft that squawked 7700 for three scans was in distress an hour later. Only a report with an identity could end an alarm.

Every alarm now runs out 15 minutes after its last signal, at the object's next report. Plots on a named track take 30 minutes,
since they cannot say that its transponder has stopped signalling.
