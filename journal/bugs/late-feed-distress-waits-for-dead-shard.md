# While one shard is down, `feed --late` passes on no distress

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `FeedTest.lateDistressPassesPositionsThatWaitAndThoseAreJoined`

A request that touched the dead shard failed whole, and was retried ahead of everything else. Distress now goes as a call: see
[late-feed-falls-behind](late-feed-falls-behind.md). Rows with distress also have a queue of their own, so a token without room
for alerts holds up no position.
