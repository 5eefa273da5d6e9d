# In a harbor of 20,000 ships, 1.2% of names are wrong, and ids switch 20 times an hour

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `ShortfallsTest.namesAreRightInAHarborAsFullAsOneOfTwentyThousand`

[The same run](../tracker-in-a-crowd-again.md) has 33 long doubles, counting unconfirmed tracks.

The cause is its density, which is four times that of the `harbor` scenario, and not its size.
At the usual density, 20,000 ships have 0.02% wrong names. At four times that, 1,500 have 1.2%, which the test plays.

Raising the census's caps on plots and on pace fivefold was tried. With 6,000 ships at that density, wrong names went only from 1.14% to 1.00%, and fewer ships were live. It was not kept.
