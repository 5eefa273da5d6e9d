# `feed --late` falls ever further behind a steady stream, and distress waits in its queue

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `FeedTest.lateDistressPassesPositionsThatWaitAndThoseAreJoined`

Each batch of 20 ms was a request of 85 ms. `LateForwarder` now fills each request with up to 500 waiting rows, and distress also
goes ahead as a call. Behind 3,000 positions a beacon's alert took 0.4 s, where it had taken 102.
