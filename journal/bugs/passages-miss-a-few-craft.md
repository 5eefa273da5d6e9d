# *Who was here?* and playback miss a craft in about one random query in 800

- State: fixed
- Kind: reads
- Found by: an independent test of the archive's fixes
- Test: `PlaybackTest.aShipThatEntersInAStallCountsByItsLegUntilItIsShown`

In the misses that were traced, the craft's first point in the box fell in a stall, of which the test's wound clock made many, and the period
ended before the stall did. So the craft was not yet shown, and its leg was no crossing either, since that needed a point after the period.
A leg now counts if its end was shown only after the period.
