# Of several nameless casualties in a backlog only one was raised, and BaseStation lines over 7.5 minutes old were misdated

- State: fixed
- Kind: distress
- Found by: an independent test of the clients
- Test: `FeedTest.aBeaconThatIsRefusedAsAnObservationIsDeliveredAsACall`, `BacklogTest.aBacklogOfAQuarterOfAnHourDoesNotPassForAnotherZone`

`LateSignals` took all nameless craft for one. It now tells them apart by squares of a tenth of a degree, or a degree for aircraft. One that crosses a border in a backlog gets two alarms.
A call from a source whose clock is fast was refused as `future`, and is now renewed too.

`SbsDecoder` guessed the zone anew for each line, as the nearest quarter of an hour. It now keeps a link's zone while the times run on in it. A connection that begins with a backlog
is read in the existing zone that makes it newest, so only one that reaches back to a neighbouring zone needs `--zone`.
