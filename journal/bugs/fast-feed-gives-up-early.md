# A feed on a fast clock stops retrying `overload` too early

- State: open
- Kind: feeds
- Found by: a review of the feeds
- Test: none yet

This comes from reading.
