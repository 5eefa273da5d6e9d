# AIS reports that a guess had dated back were stored as late positions

- State: fixed
- Kind: feeds
- Found by: a trial of feeds against 0.13.0, before the release
- Test: `BacklogTest.aHubsLastReportsAreNotDatedBackByAGuess`, `FeedTest.aSensorWhoseClockIsSlowIsNamedInTheLog`

A hub may greet a new link with each ship's last report, in no order. The feed counts minutes through their seconds, as it does for a backlog, and so dates many of them minutes too early.
The cluster used to refuse those as late. Once [late reports were stored](a6-feed-gives-up-late-reports.md), 644 of 1,200 such reports were saved with wrong times, against 48 on 0.13.0.

Now a burst whose seconds are in no order is dated by them if all lie in the last 30 s. Otherwise what the guess makes late is logged, unless it is of a ship in distress.
A report that is truly older than 30 s, and whose second looks recent, still [passes for new](ais-backlog-that-seconds-cannot-tell.md).

Storing late reports had also silenced the warning of a sensor whose clock is slow. The feed now logs `came-late` with its name, once a minute.
