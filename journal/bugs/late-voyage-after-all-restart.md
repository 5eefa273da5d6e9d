# After all nodes had restarted at once, a late message from before could replace a destination until the ship next repeated it

- State: fixed
- Kind: feeds
- Found by: a review of the fix for late voyages
- Test: `NameWriterTest.norAfterEveryNodeHasRestarted`, `NameWriterTest.norOnceItsFileHasBeenJoinedWithMany`

The times of repeats were [only in the nodes' memories](late-voyage-at-another-node.md). A node now saves them in `name-repeats/` before it answers, and the others save theirs
at most once a second. That costs a small file for each batch of repeats, and one of up to 7 MB for each thousand of those. It was rerun on three real nodes that were killed together.
