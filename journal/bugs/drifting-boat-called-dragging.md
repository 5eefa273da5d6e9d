# A boat that drifts through an anchorage at under a knot raises `drag`, though it never anchored

- State: unavoidable
- Kind: rules
- Manual: zones.md
- Found by: a reading of the rules
- Test: `EvidenceTest.aShipThatDragsFromTheFirstIsCalledForAsLongAsItDoes`

A boat that drifts at 0.4 m/s, and a ship whose anchor never bites and that drags at 0.4 m/s, give the very same reports. The second must be called, so both are.
A stricter test of anchoring [missed such ships](swinging-ship-drags-without-alarm.md). A stated status cannot decide it either: radar and class B give none, and crews forget to set it.
