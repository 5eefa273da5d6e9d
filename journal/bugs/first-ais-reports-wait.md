# A new AIS link's first reports wait 2 to 11 s, and a slow backlog hides its ships until it has drained

- State: open
- Kind: feeds
- Found by: a review of the records
- Test: none, since the wait is how the feed tells a backlog from live traffic, and no shorter one has been shown to be safe

A feed [holds a link's first messages](../first-ais-backlog.md) until it knows whether they are a backlog. A busy link's first report takes 2.3 s, and one that is delivered in batches 11 s.
The ships of a slow backlog are off the screen until it has drained. What is held is only in memory, so a kill loses it. None of it has been confirmed to anyone.

Not tried: keeping what is held in the spool.
