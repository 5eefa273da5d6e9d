# A neighbour that closed in during an outage of under 30 s got a lost ship's id

- State: fixed
- Kind: picture
- Found by: a review of the journal
- Test: `OutageTest.norIsItAfterALongerOutage`

Ids were doubted only after outages of over 30 s. After a shorter one, the nearest course won, even if it led 100 m from the plot and the neighbour's own led 150 m.

After an outage of over 10 s, what is found over 60 m off a nameless ship's course gets a new id if a neighbour's course leads less than twice as far (`Blindness.fitsANeighbour`).
Plots and merges both ask that. Asking only in `Successions` left another way to merge, so it is in `Pasts`. [Other ways for an id to pass](id-passes-to-neighbour-after-a-gap.md) are open.
