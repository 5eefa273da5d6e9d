# A ship that vanishes from a crowded anchorage can stay on the screen for up to 30 s

- State: open
- Kind: picture
- Found by: a review of the tests
- Test: `CensusTest.aShipThatVanishesAlwaysLosesItsTrackWithinTenSeconds`

In about one layout of four, its track lives on its neighbours' plots until the `Census` has counted one ship too few there. The test that passes allows that in 10 layouts of 24,
and judges a cold start only by the mean. No fix has been tried.
