# A swimmer who is tracked and then flagged drifts away from his alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the tracker's fixes
- Test: `AlarmLifeTest.aSwimmerWhoIsFollowedAndThenFlaggedKeepsHisAlarm`

The fix that keeps a man overboard off his ship barred such a report from every track. A second tester saw it also double a person whose `distress` became `man_overboard`, and raise a closed call again.

It is now barred only from a named craft, or one that is faster than a swimmer. A slow, nameless one may be the person himself.
