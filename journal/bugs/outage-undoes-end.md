# An outage of over 30 s undoes the end or the merge of a nameless track that has a neighbour

- State: fixed
- Kind: picture
- Found by: an independent record of requests
- Test: `LastingCorrectionsTest.aCorrectionOfABoatWithANeighbourOutlastsAnOutage`

After two nodes had been paused for 45 s, four of four ended boats were live again, and `undo` got 404. `Tracing` ends a nameless track whose place a neighbour
may have taken, and that included the suppressed track which holds the correction. This most likely explains an earlier run in which 8 of 52 ended tracks came back.

The track now lies dormant, as in [ended-echo-returns-after-gap](ended-echo-returns-after-gap.md), and carries on as the new track that is nearest to its course.
A merged track and its survivor are one object, so they no longer cost each other their ids.

The first attempt still lost two of four on real processes, in one run of two. A trace of the other run showed that a backlog leaves pieces of track on the old course.
Most likely those had counted as nearer to it than the boat's new track, so only tracks that are still being fed count now.

Simply sparing the track was not tried, since it could then take the neighbour's plots and hide that boat.
What remains is in [correction-lost-when-its-boat-cannot-be-traced](correction-lost-when-its-boat-cannot-be-traced.md).
