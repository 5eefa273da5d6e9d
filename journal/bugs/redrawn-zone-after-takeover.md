# After a change of worker, a zone that was just enlarged can call a ship that passed there shortly before

- State: fixed
- Kind: rules
- Found by: a review of the fix for redrawn zones
- Test: `EvidenceTest.norAfterATakeover`

[Old shapes](passage-before-a-zone-was-redrawn-raises.md) were only in a worker's memory. They are now rows on the shard too, which cost each shard 256 KB in 15 minutes at most.

A change of the zone at the very moment of the takeover is [a bug of its own](zone-changes-as-its-worker-does.md).
