# A text of new trouble sounds nothing if its ship's earlier text is shelved

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `DistressSignalsTest.aShelvingCoversNoNewWords`

Only an acknowledgement gave way to new words. A shelving now does too, in a merge as well, and an action on the version before them gets 409.
