# A late message that reaches another node than the live feed's can replace a destination until the ship next repeats it

- State: fixed
- Kind: feeds
- Found by: a review of the fix for late voyages
- Test: `NameWriterTest.norDoesItAtANodeThatMissedTheRepeat`

The time of a repeat was only in the memory of the node that took it. Nodes now tell each other of repeats, and ask each other before a late
message replaces a name (`Repeats`). It costs about 14 bytes to each node for each repeated part.
[A restart of them all](late-voyage-after-all-restart.md) was fixed later.
