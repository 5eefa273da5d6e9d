# Taking back an `identify` of one casualty as another leaves one of them with no alert

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `DistressSignalsTest.twoCallersThatASupervisorTookForOneHaveAnAlertEachAgain`

Their alerts were merged, and nothing remembered why. The survivor now keeps the call that only the label tied to it, and raises that anew when the label goes.
