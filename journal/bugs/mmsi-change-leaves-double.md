# A ship that changed its MMSI was live twice for a minute

- State: fixed
- Kind: picture
- Found by: an independent check of 0.9.0
- Test: `TransponderTest.aShipThatChangesItsMmsiIsLiveOnceAndGetsTheNewOne`

A track that begins exactly where another transponder was due is unconfirmed until that one is overdue. The old track then ends, and the new one has its name as `formerly`; see [the transponder's record](../transponder-record.md).
