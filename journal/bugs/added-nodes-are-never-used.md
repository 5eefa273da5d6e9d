# Running outputs and Java readers never moved to a node that was added after they started

- State: fixed
- Kind: feeds
- Found by: an independent test of the outputs
- Test: `UpdateReaderTest.aReaderMovesToANodeThatItWasNotGiven`

A cluster grew from one node to three, and node 1 was killed. `cot`, `nmea` and `asterix` stayed silent. Only the Java sender learnt nodes from `/v1/routes`.

A reader now asks its node for the members every 5 s, forgets those that have left, and turns to the new ones once no other answers. One that reaches its node under another address, as through a proxy, learns nothing, since it may not reach the others.

[An open console](open-console-never-uses-added-nodes.md) still does not move to them.
