# After a repeated IMO number, a late but newer destination was answered as saved and dropped

- State: fixed
- Kind: feeds
- Found by: an independent test of the fixes to the feeds
- Test: `NameWriterTest.aRepeatedNumberDoesNotOutdateALateDestination`

This came with [remembering repeats](late-voyage-replaces-repeated-one.md). A post that leaves out the ETA or the destination no longer counts as a repeat of the voyage.
