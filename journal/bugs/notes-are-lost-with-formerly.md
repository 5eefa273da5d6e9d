# A nameless ship that gets a new id after an outage loses an officer's notes within minutes

- State: open
- Kind: data
- Found by: an independent test of the console
- Test: `FormerlyTest.sevenMinutesAfterAnOutageAShipAtAnchorStillLeadsToItsOldId`

Two nodes of three were killed for 50 s. Seven minutes later, 63 of 126 nameless ships with a note no longer showed it. That was before [more ids outlasted an outage](steady-ships-lose-ids-in-an-outage.md).

A note stays on the old track. The console borrows it through the new track's `formerly`, which lapses after some minutes. The note still exists, but nothing leads to it.
No fix has been tried. `formerly` is only a guess, so a note that followed it for good would have to say so.
