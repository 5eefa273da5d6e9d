# A late name or callsign counts as new unless it comes from AIS or a table

- State: open
- Kind: feeds
- Found by: a reading of the feeds
- Test: none yet

The other decoders give `Decoding.name` no time. See [late-voyage-replaces-new](late-voyage-replaces-new.md). It has not been
reproduced.
