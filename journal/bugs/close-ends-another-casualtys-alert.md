# Closing a raft's alert ends the alerts of other ships

- State: fixed
- Kind: distress
- Found by: an independent test of the clients and connectors
- Test: `DistressSignalsTest.aCloseEndsNoOtherCasualtysCallOfTheSameSensorAndDate`

One sensor posted three calls with one date. Closing the nameless one ended both named ones, as "copies". A copy was known by its sensor, date and kind, and a call with no position fits any place.

A case now keeps the key of each call, and a close lists the keys that it had. It ends only an alert all of whose keys are among those. See [the design](../a-call-owns-its-casualty.md).
