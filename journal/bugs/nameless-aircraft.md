# A nameless aircraft under a slow, coarse radar is often only unconfirmed, and can be lost or doubled in a turn

- State: open
- Kind: picture
- Found by: an independent simulator
- Test: `BrokenWorldsTest.aNamelessAircraftIsFollowedThroughItsTurns`

With scans of 4 to 12 s and errors of some hundred metres, 6 aircraft of about 300 were live twice for over 10 s. In four, one of the tracks had gone unfed for 12 s or more.
Such aircraft were live for only 60% of the time after their fifth plot.

The likely cause is that a turn takes the aircraft out of its gate. A new track starts, while the old one stays live until its next scan is overdue. That was not confirmed, and no small case
of the double was found. The test shows the loss in a turn.
