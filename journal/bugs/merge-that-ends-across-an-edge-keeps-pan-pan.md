# If a wrong merge ends with the two boats on two shards, one's PAN-PAN stays on the other

- State: open
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `OfficersCallsTest.aCallGoesBackToItsBoatIfThatIsShownAgainOnAnotherShard`

It remains of [the undone merge](undone-merge-keeps-pan-pan.md). An alert looks for its boat only on its own shard. A supervisor's *undo* brings her there, but a merge also ends when the two part, and she may have crossed an edge by then.
The alert stays active, with its own words and a ring at its own position, but names the other boat's track. A MAYDAY cannot be merged away. It has not been seen on real nodes.

The case could keep the hidden track's id, and ask the other shards for it as it does for a track on a silent one.
