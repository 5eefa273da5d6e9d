# After an outage of over 30 s, an ended nameless boat was shown again if it was off its old course and another ship was near

- State: fixed
- Kind: picture
- Found by: a review of the fix for outages
- Test: `LastingCorrectionsTest.anEndOutlastsAnOutageInWhichItsBoatTurnsBesideAnother`

This is what remained of [outage-undoes-end](outage-undoes-end.md). A boat that had turned was known again only if no other ship could have met it.

`Muster` now knows it by elimination. Once each ship that could have come to its place has been found on its own course, the one new track that is left, at the boat's speed, is the boat.
It can be on the screen for a few scans until then. This was not run on real processes.

If a neighbour has turned too, no rule can be right. `neitherOfTwoBoatsIsHiddenIfBothHaveTurned` has two boats, each of which can have gone to either of two places, so two worlds give those reports.
A guess would hide a real boat in one of them. Both are shown, and the supervisor can give the order again. The same goes for a boat that has changed its speed, which gives the reports of one that has gone and a newcomer.

Crowds and other shards came [later](correction-lost-in-a-crowd.md).
