# Running outputs, Java readers and open consoles never move to a node that was added after they started

- State: open
- Kind: feeds
- Found by: an independent test of the outputs
- Test: `UpdateReaderTest.aReaderMovesToANodeThatItWasNotGiven`

A cluster grew from one node to three, and node 1 was killed. `cot`, `nmea` and `asterix` stayed silent, and a console froze and missed a MAYDAY. Only the Java sender learns nodes from `/v1/routes`.
A page does learn them, but its content security policy was fixed when it was loaded.

Nothing was tried. Readers could learn as the sender does, but one behind a proxy must not then prefer addresses that it cannot reach. A page could reload itself when the list changes. Meanwhile, restart outputs and reload consoles after adding nodes.
