# With thousands of zones over a coast, alerts come seconds late

- State: fixed
- Kind: rules
- Found by: a timing of the fixes
- Test: `RuleAlertsTest.routineUpdatesDoNotQueueBehindWhatAStepHadNoRoomFor`

`zones.ZoneCost 1` did not finish a round in 108 s. Once one update had to wait for the rules' budget, all later ones queued behind it, though most need no work. Each became two rows, and was then measured against all its zones afresh. So the queue fed itself. No release had this bug.

Routine updates now pass the queue, the queue is served first, and a track that has waited keeps its bearings.
The benchmark finishes, at 4.7 µs an update on a crowded machine. With no budget at all it costs the same, and gives the same digest of alerts.

On one real node with 49,912 zones and 10,000 objects, 12 aircraft had their alerts up to 6.6 s after their reports. In four such runs since, 47 had them within 1.2 s, and most within 0.3 s. One had none, which was not traced and did not recur.
