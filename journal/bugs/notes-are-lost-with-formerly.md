# A nameless ship that gets a new id after an outage lost an officer's notes within minutes

- State: fixed
- Kind: data
- Found by: an independent test of the console
- Test: `FormerlyTest.sevenMinutesAfterAnOutageAShipAtAnchorStillLeadsToItsOldId`

Two nodes of three were killed for 50 s. Seven minutes later, 63 of 126 nameless ships with a note no longer showed it. That was before [more ids outlasted an outage](steady-ships-lose-ids-in-an-outage.md).

A note stays on the old track. The console borrows it through the new track's `formerly`, which lapsed after five minutes. The note still existed, but nothing led to it.
`formerly` now lasts as long as the track, and the console says that it is a guess. [A second new id](notes-are-lost-after-two-new-ids.md) still lost the way.
