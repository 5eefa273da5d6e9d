# When `cot` moves to another node, it cancels the alert of a casualty that has left its box

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `CotRelayTest.aCasualtyThatANewStreamLacksKeepsItsAlertUntilThatIsOver`

A new stream does not name a casualty that is out of sight, and the relay cancelled all that it did not name. It now asks the cluster's alerts, and repeats such an alert until that is over. If it cannot read them, the alert stays.
