# The outside audit did not judge distress, names, search, playback or the binary view, and passed over a store that it could not read back

- State: fixed
- Kind: tests
- Found by: a review of the tests
- Test: `PlantedBreachTest.test_each_planted_breach_is_named`, `PlantedBreachTest.test_the_sound_twins_of_the_plants_pass`

Several bugs hid there. The audit now has a caller, a registrar and a lookout at each node, and the judges `distress`, `names`, `search`, `playback` and
`views`. `corrections` also judges corrected identities, the undo of a merge, and attempts to end a casualty. [Its README](../../testing/audit/README.md) has
each rule. Every new kind of breach is planted in a sound record, and each judge has sound records that must pass.

A reused `seq` that cannot be read back is asked for again at the end, and is then a breach. Three other reads were skipped in the same way: the choice
of trails, a trail's first reading, and the choice of a track and an identity to query. Each now fails the audit.

Its first runs found four bugs. A [silent raft](silent-raft-live-beside-its-beacon.md) was live twice,
playback showed a new track [too late](playback-shows-new-track-late.md) or [too early](playback-shows-new-track-early.md), and
[search missed restored tracks](restored-search-misses-parts.md). It also blamed views for lacking tracks that had faded after the audit's streams had stopped.
The streams now outlast the reads.

The audit still leaves out the time just after an outage, and the reader at a slow node. It does not judge `behind_ms`, muting, full disks, whether a refusal
was needed, or unconfirmed doubles. No scene has beacons at a harbor's density.
