# After an outage, an ended nameless boat that has turned is shown again while a shard nearby is down

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `MusterTest.itIsHiddenWhileANeighbourIsStillDown`

The boat is hidden only once [no other ship can account for its new track](correction-lost-in-a-crowd.md). [Lost ships now keep their rows](../ids-through-an-outage.md) while a shard nearby is down, so no takeover forgets them. These are left:

- A shard within reach is still down. One of its boats could give the same reports, so hiding at once would hide real boats. Its ships would have to be known here before the outage. The test shows this one.
- The boat was last seen over five minutes ago, or a ship that can have come to its new track stays unexplained for 45 s.
- No new track fits the boat. That was once seen in 1 of 700 runs of `MusterTest`. With 100 seeds, none of the 700 shows it now, though nothing was done for it.

Giving up on a silent shard after 15 s was tried. The test then passes, but a real boat of that shard is hidden in `anotherShardsBoatThatHasTurnedIsNeverHidden`. It was not kept. The order can be given again.
