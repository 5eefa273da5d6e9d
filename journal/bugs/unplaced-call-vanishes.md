# A call with no position that nobody acknowledged vanished after 15 minutes, and left no record

- State: fixed
- Kind: distress
- Found by: a trial of the system as a watch would use it
- Test: `WatchTest.aCallWithNoPositionGoesStaleAndStaysUntilAPersonClosesIt`, `AlertDeskTest`

Such a call was an entry in the controller's registry, which lapsed. Streams and history never had it. It is now [an alert](../distress-as-an-alert.md) on the shard that its identity picks.
Silence makes it stale, and only a person closes it.
