# After all nodes have restarted at once, a late message from before can replace a destination until the ship next repeats it

- State: open
- Kind: feeds
- Found by: a review of the fix for late voyages
- Test: `NameWriterTest.norAfterEveryNodeHasRestarted`

The times of repeats are [only in the nodes' memories](late-voyage-at-another-node.md), and a node of 0.12.0 keeps none. The ship's next message puts it
right, usually in six minutes. A cure needs them on a disk. That was not tried.
