# A feed moves a far namesake's cancellation onto a casualty, whose alarm ends

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `AisSignalsTest.aFarNamesakesCancellationStaysWhereItSaysAndEndsNoMark`

A DSC cancellation was always put at its identity's last sighting. It is now moved only if `Sighting.match` is sure that the craft
is the same. One without a place goes to the cluster as it is, and none is copied to a far call's place. An AIS text is still put
at its transponder's last fix.
