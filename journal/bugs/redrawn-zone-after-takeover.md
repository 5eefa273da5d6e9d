# After a change of worker, a zone that was just enlarged or put can call a ship that passed there shortly before

- State: open
- Kind: rules
- Found by: a review of the fix for redrawn zones
- Test: `EvidenceTest.norAfterATakeover`

[Old shapes](passage-before-a-zone-was-redrawn-raises.md) are only in a worker's memory, and a million edges at most, since one may be too large for a record. Without one, the alarm is kept.

A new zone does the same if its shard changed worker at that very moment, or if the ship's last update was under 30 s older than the zone and its track has changed worker since.
