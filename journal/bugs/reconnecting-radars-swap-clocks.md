# Two marine radars on one host could swap their clocks' errors when they reconnected

- State: fixed
- Kind: feeds
- Found by: a reader of the code
- Test: `BacklogTest.twoRadarsThatReconnectDoNotSwapTheirClocks`

A new connection took over the clock of the first radar that had gone. One whose clock was a minute slow then looked like a right one with a backlog, and its targets were dated a minute early.

If the radars that have gone disagree about the time, none of their clocks is passed on. Each is learnt anew, as on a first connection.
