# In trails from before 0.13.0, playback can miss a craft that crossed a small area between two points over 6 km apart

- State: fixed
- Kind: reads
- Found by: a review of the code
- Test: `PlaybackTest.soItIsInMinutesThatAreIndexedByTheirPointsAlone`, `ArchiveTest.aLongLegIsFoundInAnOldPackBeforeAndAfterThatIsWrittenAnew`

Those are indexed only by their points, and a playback read 3 km around its box.

Blocks and packs now say whether long legs are indexed, and the others are read 55 km around the box. That costs as much as a playback of
that whole area. So each worker writes one old pack anew with each revision, newest first. On the nodes, old minutes go with their retention.
