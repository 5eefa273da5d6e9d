# After a restart under overload, an accurate radar was turned by 6.6°, and a quarter of a harbor was shown twice

- State: fixed
- Kind: picture
- Found by: the audit
- Test: `MisalignedRadarTest.aSoundRadarIsNotTurnedOntoThePartOfACrowdThatIsKnown`

It was seen once, before the release, in `audit local --storm 1000 --seed 418300 --upgrade-from OLD --faults backup upgrade kill backup` on three cores. Up to 147 of 625 ships had two live tracks, for minutes.

The [alignment](../radar-alignment.md) had turned the radar about its site. The overload had left the harbor's ships known only in part, and the turn put the other plots among those.
The test gives a false turn of 6° without the fix, and none in 72 variants with it.
