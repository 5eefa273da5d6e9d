# If a wrong merge ended with the two boats on two shards, one's PAN-PAN stayed on the other

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `OfficersCallsTest.aCallGoesBackToItsBoatIfThatIsShownAgainOnAnotherShard`

It remained of [the undone merge](undone-merge-keeps-pan-pan.md). An alert looked for its boat only on its own shard. A supervisor's *undo* brings her there, but a merge also ends when the two part, and she may have crossed an edge by then. It was never seen on real nodes.

The case now notes that its chosen track was merged away. While the hidden track is not on its shard, it asks the others each second, and goes to the one that shows her again.
