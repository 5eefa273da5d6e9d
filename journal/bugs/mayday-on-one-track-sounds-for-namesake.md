# A MAYDAY that names one track also puts her namesake in distress

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `OfficersCallsTest.aNamedTrackIsTheOnlyCaller`

The named track was only added to the craft with that identity, and all within 770 m were kept. It is now the only candidate while it lives, at the gateway and at the shard.
