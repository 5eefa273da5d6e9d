# While any row was refused, the Java sender never offered what had waited through an outage

- State: fixed
- Kind: feeds
- Found by: an independent test at the limit of tracks
- Test: `LaneTest.whileLiveReportsAreRefusedABacklogHasASmallShareAndWhatIsTooOldIsSettled`

At the limit of tracks a few new ships are always refused. One refusal held back a lane's whole backlog for 500 ms, so after 10 s without a link, up to 24,838 of 55,000 reports of known ships had no verdict for 60 s, and then `null`.

A backlog now has a share in place of that veto: one request of up to 4,000 rows every 500 ms. That share alone would leave a large backlog in doubt until the cluster had forgotten its ids.
So rows that are too old to be saved go in the gaps, oldest first. They cost a worker only the search for repeats.

It costs a cluster that is really overloaded up to 8,000 more rows a second from each sender, until their backlogs are 30 s old.
