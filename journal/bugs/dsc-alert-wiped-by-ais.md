# A DSC alert ends after 15 s if the ship's AIS comes over another connection

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `FeedTest.aCallMeetsItsShipsPositionsFromOtherConnections`

It has the cause and the fix of [feed-forgets-distress](feed-forgets-distress.md).
