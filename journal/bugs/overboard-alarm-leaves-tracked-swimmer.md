# A swimmer who is tracked and then flagged drifts away from his alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the tracker's fixes
- Test: `AlarmLifeTest.aSwimmerWhoIsFollowedAndThenFlaggedKeepsHisAlarm`

The fix that keeps a man overboard off his ship barred such a report from every track. It may now go to a slow, nameless track whose last report was the same sensor's. If another sensor's was, the track may be a boat, and the alarm stays where it was reported.
