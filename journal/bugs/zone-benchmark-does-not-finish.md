# With thousands of zones over a coast, alerts come seconds late

- State: fixed
- Kind: rules
- Found by: a timing of the fixes
- Test: `RuleAlertsTest.routineUpdatesDoNotQueueBehindWhatAStepHadNoRoomFor`

`zones.ZoneCost 1` did not finish a round in 108 s. Once one update had to wait for the rules' budget, all later ones queued behind it, though most need no work. Each became two rows, and was then measured against all its zones afresh. So the queue fed itself. No release had this bug.

Routine updates now pass the queue, the queue is served first, and a track that has waited keeps its bearings.
The benchmark finishes, at 4.7 to 5.0 µs an update on a crowded machine. On one real node with 49,912 zones and 10,000 objects, alerts came up to 6.6 s after their reports, and now within 0.5 s.
