# A table's distress is dropped if its row has no position

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `AisCsvDecoderTest.distressNeedsNoPosition`

The row was skipped before its squawk or status was read. It now goes through `Signals.report`, as in other formats, dated by the
message's time and not by that of the last position. readsb's `emergency` column is read too.
