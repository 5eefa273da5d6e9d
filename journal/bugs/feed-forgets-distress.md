# A MAYDAY ends when a connection is made again, or never shows if the ship is heard by another source

- State: fixed
- Kind: distress
- Found by: an independent test of the clients
- Test: `FeedTest.aCallMeetsItsShipsPositionsFromOtherConnections`

Each connection had its own decoders, and a call lived only in them, as a mark on later positions. `Calls` is now shared by all of a feed's inputs. It
keeps the open calls and each craft's last position, and every decoded row passes it. The call itself becomes an observation at once, and the cluster
holds the alarm, so a restart of the feed no longer ends it.

Positions are still marked for 15 minutes, though the cluster would hold the alarm without that. An outage of over 30 s would otherwise lose the only
report of a call. It costs an alarm that lasts up to 30 minutes after an uncancelled call, and one lock and one map entry for each named report in a
feed.
