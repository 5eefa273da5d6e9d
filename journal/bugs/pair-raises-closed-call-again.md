# The second feed of a redundant pair raises a closed MAYDAY again

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `DistressSignalsTest.aCloseCoversASecondFeedsCopyButNoSecondCall`

Its copy was dated 30 ms after the call that was closed. A close now covers the same kind and words for 3 s more, but never beyond its own time.
