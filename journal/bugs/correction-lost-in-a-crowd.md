# After an outage of over 30 s, an ended nameless boat was shown again if its last velocity was wrong, over 12 ships were near, or it turned into another shard beside one

- State: fixed
- Kind: picture
- Found by: the fix's author
- Test: `MusterTest.itAloneIsHidden`

This is what the fix of [the wider fault](correction-lost-when-its-boat-cannot-be-traced.md) left.

- **A wrong last velocity.** The boat could only be found within the run that its last speed gave. If the new track's speed agrees with that within their errors, the higher of the two now counts.
  `PowerCutTest` holds for all its seeds. A merged boat is now sought as an ended one is.
- **Over 12 ships.** The limit is gone. To make that safe, a new track accounts only for the ship whose course is nearest to it, and the boat's must have seven plots, not four.
- **Another shard.** The boat's owner asks every shard from which a ship can have come. Each answers with the ships that it has lost, and with ghosts of its new tracks. Nothing is hidden until all have answered.

Two ways to hide a real boat came to light, and are closed. A boat counted as alone when only its own shard had no ship near, so a neighbour's that had turned could be taken for it.
And speeds were compared within 2.5 stated errors, which let 1 m/s pass for 5.

With 100 seeds for each of `MusterTest`'s worlds, the ended boat was hidden in 699 of 700 runs, and no other boat in any of 1,300. In the one run no new track fitted the boat, which was 50 m from another as the outage ended.
This was not run on real processes.

The boat is still shown again where [two worlds give the same reports](ship-replaced-during-outage.md), and while a shard within reach is down, since the reports that would tell are lost.
That, and a shard that cannot say which ships it had, are [an open bug](ended-boat-returns-after-outage.md).
