# A merged ship that signalled distress was two live tracks with one MMSI

- State: fixed
- Kind: distress
- Found by: an independent test of the clients and connectors
- Test: `CorrectionsTest.aMergedShipThatSignalsDistressTakesHerNameBack`

A supervisor had merged her into her echo's track, which took her MMSI. Distress lifted the merge, but `Lifecycle` did that by itself. So the survivor kept the name, and she lost any identity that a supervisor had given her.

Only `Corrections` now ends a removal. If the survivor is another shard's, she is handed over to that shard first, which delays her track by a step or two.
