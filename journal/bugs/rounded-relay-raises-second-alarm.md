# A late relay that rounds the position of a casualty under way can raise a second alarm

- State: fixed
- Kind: distress
- Found by: a reading of the tracker
- Test: `AlarmLifeTest.norDoesALateOneAfterTheCasualtyHasTurned`

A relayed signal with a velocity went to its casualty only if it was an exact repeat, lay within 200 m, or lay in the straight wake. Allowing a mile and five minutes' run cured that, but
[hid a second casualty](second-casualty-taken-for-relay.md), which is worse.

A casualty now keeps its own fixes for half an hour (`Wake`). A signal that fits no track is a relay's if the casualty has been within 200 m of it, on that course and at that speed.
On three real nodes, 0.8.0 showed two alarms and this version one. Beacons are left as they were, since one boat may carry several under one identity.

Those fixes are in memory only, which leaves [a remainder](relay-raises-second-alarm-after-takeover.md).
