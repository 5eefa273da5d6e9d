# With the shipped service file, the death of one feed of a pair was never noticed

- State: fixed
- Kind: feeds
- Found by: an independent test of edge cases
- Test: `FeedNameTest.theServiceNamesEachFeedOfAPairApartHoweverLongTheHostsNames`

A feed is known by its token's name and `--name`. The service gave `--name %i`, so `harbor-watch-feed@north` on two machines was one feed to the cluster, and the survivor spoke for both.

The service now gives `%i-%H`. A host's name can be longer than the cluster takes, so the feed shortens a long name with a code in place of refusing it.
Two feeds that are [given one name by hand](two-feeds-given-one-name.md) are still one.
