# A ship that passed a place between two reports is called by a zone that was put after it had left

- State: open
- Kind: rules
- Found by: an independent test of the watch's work
- Test: `EvidenceTest.aPassageBeforeItsZoneWasPutRaisesNothing`

A new zone judges the whole way since each track's last update, since it does not know when it was put. That time would have to be stored with it.
