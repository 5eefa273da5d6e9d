# A boat that drifts through an anchorage at under a knot raises `drag`, though it never anchored

- State: open
- Kind: rules
- Found by: a reading of the rules
- Test: `EvidenceTest.aBoatThatDriftsThroughHasNotAnchored`

A minute under 0.5 m/s counts as anchoring. A stricter test [missed ships that swing](swinging-ship-drags-without-alarm.md), and those that drag from the moment they anchor.
Motion alone cannot tell the latter from a drifter, so the alarm is kept.
