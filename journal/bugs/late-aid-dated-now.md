# A feed dates every aid to navigation now, so an old position replaces a newer one

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `FeedTest.anAidAndANameKeepTheirTimesAndTheOlderReplacesNothing`

`Aid` had no time. It now has its message's, and so has its name: see [late-voyage-replaces-new](late-voyage-replaces-new.md).
