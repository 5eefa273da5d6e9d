# In an outage, the queue of `feed --late` grows without bound

- State: open
- Kind: feeds
- Found by: a review of the feeds
- Test: none yet

This comes from reading.
