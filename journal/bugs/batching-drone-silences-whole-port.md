# One drone behind a bridge that sends in batches made a feed refuse every drone on its port as late

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `BacklogTest.aBridgeThatSendsInBatchesHasNoBacklog`

It came with [the fix for stalled links](stalled-ais-link-doubles-ships.md), and took no fault. Five positions in one datagram were "one craft in four places at once", so the whole
burst was refused, of every sender, and that began the next burst. Only 40 of 6,000 positions were saved.

A clump now counts only if the craft took over 2 s longer to fly it than it took to arrive, and only against its own sender.

**Cost.** A backlog without times that drains at under three times the live rate is no longer noticed.
