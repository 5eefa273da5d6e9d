# A late name or callsign counts as new unless it comes from AIS or a table

- State: fixed
- Kind: feeds
- Found by: a reading of the feeds
- Test: `FeedTest.aLateCallsignKeepsItsTime`

The other decoders gave `Decoding.name` no time. It now needs one. See [late-voyage-replaces-new](late-voyage-replaces-new.md).
