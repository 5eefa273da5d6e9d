# A late message that reaches another node than the live feed's can replace a destination until the ship next repeats it

- State: open
- Kind: feeds
- Found by: a review of the fix for late voyages
- Test: `NameWriterTest.norDoesItAtANodeThatMissedTheRepeat`

The time of a repeat is only in the memory of the node that took it, and a busy feed sends repeats some time after it hears them. The ship's next message puts it right,
usually in six minutes. A fix needs the nodes to share those times outside the registry.
