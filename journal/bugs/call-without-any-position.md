# A distress call that had no position was only logged, if its feed had never heard where the craft was

- State: fixed
- Kind: distress
- Found by: the fix of a call without a new position
- Test: `CallsTest`, `FeedTest.aCallWithoutAPositionReachesTheClusterThoughAnotherFeedHasTheShip`, `distress.test.ts`

An observation needs a position, and a feed knows only those that it has decoded since it started. A DSC radio with a feed of its own could thus not
raise the alarm of a ship that the cluster showed from another feed. The call of a boat with neither AIS nor a satellite fix reached nobody.

The feed now posts such a call to `/v1/calls` (`CallForwarder`). The node saves it as a rough observation at its identity's track (`CallEndpoint`). With no track, the
controller keeps it (`CallList`), and the console's bar shows it. The feed offers it again every 2 s, so it goes to the craft as soon as any feed hears that.

Placing the call at the receiver would have given one casualty two tracks, one of them at an invented place. Telling the feed the ship's position would have let a sensor's token read the picture.

**What is left.** Such a call is not spooled, so a feed that is killed before any node answers loses it. A file that is replayed only gives a note.
