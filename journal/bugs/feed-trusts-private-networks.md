# By default, anyone on a private network can invent a ship or cancel distress through a feed's port

- State: open
- Kind: access
- Found by: a review of the records
- Test: none, since the safe default has not been chosen. `AllowedSendersTest.theInternetIsShutOutUnlessItIsNamed` pins the present one

This is what is left of [the feed that listened to anyone](feed-listens-to-anyone.md). Sensors' formats carry no token, and without `--from` a feed takes all private addresses. It does not warn of that.
Demanding `--from` would stop every feed that runs without it. A forged UDP address passes either way, and only a firewall stops that.
