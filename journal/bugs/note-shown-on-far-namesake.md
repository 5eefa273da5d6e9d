# A note on a ship is also shown on a live namesake that another shard has

- State: fixed
- Kind: reads
- Found by: an independent test of the notes
- Test: `NamesakesNotesTest.aNoteGoesToAnotherTrackWithItsIdentityOnlyOnceItsOwnIsOver`

Of 20 pairs that lay 180 km apart, six showed each other's notes. Only `identity_conflict` withheld a note, and [far namesakes lack that](far-namesakes-lack-conflict-flag.md).

A note now also stays off another track while its own is live under the same identity. That costs one more read of a trail for each such track.

On three real nodes, none of the 20 was now shown on its namesake.
