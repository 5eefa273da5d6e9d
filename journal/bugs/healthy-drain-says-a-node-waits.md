# A healthy `drain` or `remove` sometimes said that a node was waiting

- State: fixed
- Kind: tests
- Found by: an independent test of the operator's tools
- Test: `AdminTest.aNodeThatIsOnlyTakingACopyIsNoHindrance`

It showed in 2 of about 25 runs. A node that opens a new copy says "checking its disk" for a moment, and the command took that for trouble. It now counts as a part of taking a copy.
