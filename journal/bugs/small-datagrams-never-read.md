# A UDP source with small datagrams is never read, and nobody is told

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `AsSavedTest.datagramsMayEndAnywhere`, `AsSavedTest.aFlowInNoKnownFormatIsToldOf`

A bridge sent 8 bytes at a time, and 26 reports and a DSC alert were lost. The format was told from each datagram alone, which takes 11 bytes for AIS.

The last 512 bytes of a flow are now kept until they tell a format whose messages may span datagrams, and are then decoded. A flow that sends more
than that in no known format gives a warning. Only AIS was tested in small pieces.

Cost: up to 512 bytes for each unknown flow. Its first datagrams are still counted as skipped, though they are read later. The tester's case passes on real processes.
