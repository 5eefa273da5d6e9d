# "Who was here?" gives the time and place of a report, and not of the passage

- State: fixed
- Kind: reads
- Found by: using the console on the New York sample
- Test: `PassagesTest.aPassageHasItsOwnTimesAndPlaceAndNotThoseOfAReport`

A passage was dated up to 140 s early, so its playback began outside the zone. `first` and `last` are now where [the ship's way](../who-was-there.md) meets the shape.
