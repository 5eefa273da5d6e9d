# After an outage of over 30 s, a corrected nameless boat can be shown again if it is off its old course, or if its survivor gets a new id

- State: open
- Kind: picture
- Found by: a review of the fix for outages
- Test: `LastingCorrectionsTest.aMergeOutlastsAnOutageThatCostsItsSurvivorItsId`

This is what remains of [outage-undoes-end](outage-undoes-end.md). A nameless survivor ends if a third boat may have come to its place, and a merge holds only while its survivor does.
And a dormant track knows its boat again only on its old course. The test shows the first case. The second showed in a trial with plots 8 m off and an outage of 48 s:
5 of 200 runs went wrong, and in the three that were traced the boat lay over 100 m from that course.

No fix was tried. Either would have to guess which new track is the old boat, and a wrong guess hides a real one. The supervisor can give the order again.
