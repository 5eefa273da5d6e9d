# After a reconnection, an AIS backlog under 30 s old was held until its first reports were late

- State: fixed
- Kind: feeds
- Found by: an independent test of the fixes
- Test: `LinkClockTest.aFirstBacklogIsHeldOnlyIfNoShipCanTellItsMinute`

It came with [holding a link's first burst](first-ais-backlog-on-narrow-link.md), and was never released. A new connection's ships are known from the last one, and tell the minute at once. Such a burst is no longer held.
Any other is [held to its end](../first-ais-backlog.md), and what is late by then is stored as late positions.
