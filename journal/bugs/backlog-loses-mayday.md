# After a link stalls, an older DSC cancellation swallows a newer MAYDAY text

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `BacklogTest.aTextAndASelectiveCallInOneBacklogKeepTheirOrder`

A link stalled for 22 s. Meanwhile a ship cancelled by DSC, and 10 s later sent MAYDAY. The alarm ended for good. AIS messages of a backlog were
dated back, but a DSC sentence was dated by its arrival, so it passed the text.

A DSC sentence now waits in the burst and is dated as a text is. A ship's calls and cancellations on one link never go back in time. A DSC alert is dated
back by 14 minutes at most, since the delay is inferred and an older call would not be raised. A first version kept that order for a whole UDP socket.
Reading it showed that one receiver's old cancellation could then pass another's call, so it is kept for each sender.

Cost: a DSC alert after a silence waits 0.1 to 1 s, as a text does. The tester's case passes on real processes.
