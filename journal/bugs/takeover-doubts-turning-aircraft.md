# After a takeover, a nameless aircraft that turns can be unconfirmed for over 24 s, where it would have been live

- State: fixed
- Kind: picture
- Found by: small worlds, played with and without a takeover
- Test: `SmallWorldsTest.aTakeoverLeavesANamelessAircraftThatTurnsLive`

It appeared when flights came to be judged by their `Foresight`, whose record was not in the track's row. A flight that was in doubt at the takeover began again from nothing,
and so did its run of unbroken scans.

The row of a nameless track now keeps both, in the byte that a named one uses for its transponder's interval. The sensors' snapshot keeps how thickly their strays lie, which
[a turn is now judged by](nameless-aircraft.md). Without that part, a takeover every 50 s still cost circling flights 6 points of their time as live
(`FlightsTest.takeoversLeaveFlightsThatTurnAboutAsLiveAsTheyWere`). Rows and snapshots of earlier releases read as before.
