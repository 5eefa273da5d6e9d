# After an outage of over 30 s, an ended nameless boat can be shown again if it is off its old course and another ship was near

- State: open
- Kind: picture
- Found by: a review of the fix for outages
- Test: `LastingCorrectionsTest.anEndOutlastsAnOutageInWhichItsBoatTurnsBesideAnother`

This is what remains of [outage-undoes-end](outage-undoes-end.md). A nameless survivor ends if a third boat may have come to its place, and a merge holds only while its survivor does.
And a dormant track knows its boat again only on its old course. The test shows the first case. The second showed in a trial with plots 8 m off and an outage of 48 s:
5 of 200 runs went wrong, and in the three that were traced the boat lay over 100 m from that course.

No fix was tried. Either would have to guess which new track is the old boat, and a wrong guess hides a real one. The supervisor can give the order again.

Since then, a merge finds its survivor's new track by their gap. And in 0.10.0 an ended boat that no other ship could have met is known again wherever it can have turned to,
if a track at its speed is there as the outage ends. With another ship in reach, or a last velocity that was wrong, the guess could hide a real boat, so it is not made.
