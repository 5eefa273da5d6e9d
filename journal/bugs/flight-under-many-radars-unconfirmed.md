# A nameless aircraft that many fast radars saw in turn stayed unconfirmed

- State: fixed
- Kind: picture
- Found by: `harbor-watch check --rate 400000`
- Test: `FlightsTest.aFlightThatManyFastRadarsSeeInTurnIsLive`

`Foresight` counted a plot only if it came a second after the last, or from the same sensor. Under many fast radars neither happens, so only about half of
nameless aircraft were live. A plot now also counts if its radar saw the flight one scan earlier.
