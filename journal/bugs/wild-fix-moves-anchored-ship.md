# With no radar, one wild fix moves a ship at anchor by up to 720 m, until her next fix

- State: open
- Kind: picture
- Found by: a review of the records
- Test: `PlainTrafficTest.norDoesOneThatIsOnly500MetresFromAShipAtAnchor`

This is the price of [following a ferry to her new berth](../next-fix.md). A fix that she could have reached in her three minutes of silence is believed, and that fix alone does not tell a wild one from a move.
The reach is a compromise, so some ferries still sail on past their berth on the screen: 51 of 1,000 in a simulation.

Not tried: showing such a ship as unconfirmed until a second fix agrees.
