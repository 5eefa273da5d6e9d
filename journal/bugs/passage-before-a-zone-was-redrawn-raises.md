# A ship that passed a place between two reports is called by a zone that was enlarged over it after it had left

- State: open
- Kind: rules
- Found by: a review of the fix
- Test: `EvidenceTest.norDoesOneBeforeItWasEnlarged`

A zone that is redrawn over its old place judges each track's whole way since its last update, by the new shape. Cutting the way at the change, [as for a new zone](passage-before-a-zone-was-put-raises.md), would miss a ship that had passed through the old shape, so the alarm is kept. A cure needs the old shape.

A new zone does the same if its shard changed worker at that very moment, or if the ship's last update was under 30 s older than the zone and its track has changed worker since.
