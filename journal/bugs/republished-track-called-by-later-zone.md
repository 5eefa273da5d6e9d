# A ship was called for a zone that was put after she had passed, if her track was published again before her next report

- State: fixed
- Kind: rules
- Found by: an independent test of the zones' history
- Test: `EvidenceTest.aTrackThatIsPublishedAgainAfterAPutHasNotBeenReportedSince`

A track is published again when it begins to coast, or after a restart. If a zone had been put within 30 s of her last report, that counted as a late report which was sent after the put, so the zone judged her whole way.
On three real nodes that were all killed just after the put, 9 of 45 ships were wrongly called, and with the fix none.
