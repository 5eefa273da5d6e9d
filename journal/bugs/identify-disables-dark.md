# `identify` on a silent ship switches its `dark` alert off for good

- State: fixed
- Kind: rules
- Found by: an independent test of the watch's work
- Test: `EvidenceTest.whatNamesASilentShipOnceIsNotItsReceiver`

Whatever named the ship became its receiver, and a correction never hears others. Corrections and late positions now name no receiver, and another sensor replaces one only once it has named the ship three times.
