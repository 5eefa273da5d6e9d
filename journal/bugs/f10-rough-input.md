# In heavy rain, or with most packets lost, ships are lost and doubled more often

- State: open
- Kind: picture
- Found by: the `heavy-rain` scenario and an independent simulator
- Test: `ShortfallsTest.heavyRainPutsNoShipOnTheScreenTwiceForLong`

In the heaviest rain a tenth of the ships were lost in a minute, and were slow to return. At a cold start, radars must be aligned to a quarter of a degree and 25 m.

In rain, five seeds had no ship live twice for over 10 s. The doubles that were traced are of two kinds. A still, unconfirmed track of rain takes a plot of a ship that passes. Or a newcomer
beside a named ship is proven by rain that falls in the same scans, and takes the ship's plots for up to 9 s. The test shows the first.
Making an unconfirmed, nameless track pay more for a plot took three runs from 4 such spells to 3, but live ones of over 5 s from 1 to 3. It was not kept.

With 80% of the packets lost, the long doubles were ids that [passed to a neighbour](ships-doubled-in-deep-overload.md) after a gap: one in three runs of 3,000 ships, before and after that fix.

Also tried: in heavy clutter, a track that was never live takes no plot once a scan has missed it. In twelve runs, long doubles with unconfirmed tracks fell from 23 to 18, but a ship was live twice, where none had been.
It was not kept. Those runs had 99.88% of the objects on the screen. The test's one seed had ceased to show the bug, so it now plays four that do.

Kept: a nameless track that was never live leaves the screen at a score of 7, and not of -4. In 24 runs in rain, such doubles fell from 45 to 36, with 99.89% of objects on the screen either way.
