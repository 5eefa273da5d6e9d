# A feed whose spool filled its disk never forwards again

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `FeedTest.aFullDiskStopsNoReportAndReusesNoId`, `aRefusalThatACrashCutShortLeavesNoTornLine`

A late batch left the spool only once its refusals were written, which a full disk prevented. Any failed write ended the feed, so no batch ever aged
out.

Refusals now leave room for the spool, and are only counted when they cannot. With no room at all, reports are sent unspooled. Waiting for room would
have stopped a coast's sensors because something else filled the disk. Those reports are numbered from a new random start, since the next run goes on
from the last number on disk.

It costs the spool's cover against a crash while the disk is full, which the feed logs.
