# In heavy rain, or with most packets lost, ships are lost and doubled more often

- State: open
- Kind: picture
- Found by: the `heavy-rain` scenario and an independent simulator
- Test: `ShortfallsTest.heavyRainPutsNoShipOnTheScreenTwiceForLong`

In the heaviest rain a tenth of the ships were lost in a minute, and were slow to return. With most packets lost, doubles lasted over 10 s. At a cold start, radars must be aligned to
a quarter of a degree and 25 m. None of these has been traced, and no fix has been tried.

The test shows only a mild form: one ship in rain with an unconfirmed second track. The 22 long doubles that `harbor-without-radar` once had did not show on one seed of 2,000 ships.
