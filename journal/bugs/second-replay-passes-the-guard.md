# A second replay can get among real ships that began to report during the first

- State: open
- Kind: feeds
- Found by: a review of the records
- Test: none, since `ReplayGuard` goes by the real clock and a running cluster

This is what is left of [the recording among real ships](recording-mixes-with-real-ships.md). The cluster says only when it last heard any sensor, and a file on the feed's machine says until when that was a replay.
Real reports that arrive while a replay runs count as the replay's. So another replay from that machine, started within 2 s of the first one's end or beside it, is let in. No fix has been tried.
