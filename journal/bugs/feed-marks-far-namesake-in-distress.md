# A DSC alert makes a feed put a calm namesake far away in distress

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `AisSignalsTest.aFarNamesakesAlertMarksNoCalmShipAndIsNotCancelledByIt`

The feed kept one call for each identity. It now keeps one for each craft, with the place that it stated, and marks only positions
that `Sighting.match` does not rule out. A call whose position is mistyped by more than 12 km raises its alert there alone.
