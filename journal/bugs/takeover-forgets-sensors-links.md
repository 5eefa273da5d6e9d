# After a takeover, a slow link's reports passed for a backlog, and a late relay's for news

- State: fixed
- Kind: picture
- Found by: small worlds, played with and without a takeover
- Test: `TakeoverWorldsTest.aWorldLooksTheSameAfterATakeover`

A new tracker took every sensor's delay to be a second at most, and did not know which sensors were relays. It also lost the learnt error of a receiver that had fed no settled track.
The tracker's snapshot now ends with these (`SensorSnapshot.writeLinks`). That costs 15 bytes and a name for each sensor, every 5 s, up to 32 KiB. 0.12.0 passes over them.
[Other worlds still differ](takeover-changes-some-small-worlds.md).
