# A late message replaced a destination that the ship had repeated since, for up to 30 minutes

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `NameWriterTest.aLateNameDoesNotReplaceOneThatWasRepeatedSince`, `FeedTest.aNameThatIsHeardAgainIsSentAgain`

The cluster knew only when a text was first heard: feeds sent no repeats for 30 minutes, and nodes forgot those that came. A feed now sends repeats after
its changes, 60 at most each time, and a node remembers their times. It costs one request, and one question to the controller, each time that a feed
sends names. Writing each repeat to the registry was ruled out, since every write is copied to every node. What remains is
[late-voyage-at-another-node](late-voyage-at-another-node.md).
