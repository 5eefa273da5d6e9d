# In a harbor of 20,000 ships, 0.7% of names are wrong, and ids switch 17 times an hour

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `ShortfallsTest.namesAreRightInAHarborAsFullAsOneOfTwentyThousand`

[The same run](../tracker-in-a-crowd-again.md) has 33 long doubles, counting unconfirmed tracks.

The cause is its density, which is four times that of the `harbor` scenario, and not its size.
At the usual density, 20,000 ships have 0.02% wrong names. At four times that, 1,500 have 1.2%, which the test plays.

Raising the census's caps on plots and on pace fivefold was tried. With 6,000 ships at that density, wrong names went only from 1.14% to 1.00%, and fewer ships were live. It was not kept.

Each wrong name of the test's run was then listed. Most are of a ship under way that passes within 20 m of another for a few seconds, while its neighbours' plots have drawn its track 6 to 14 m off.
Such a ship is no longer presumed to anchor among others, and contested plots move it less while its fixes come on time (`Identities.isLedByItsFixes`). In three runs that took wrong names from 0.88% to 0.67%, and missing ones from 0.61% to 0.42%.
Trusting those plots less still gave 0.66%, and then 0.74%.
