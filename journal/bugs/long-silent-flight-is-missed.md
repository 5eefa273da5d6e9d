# Playback can miss an aircraft that crossed a small area in the middle of over a minute's silence

- State: open
- Kind: reads
- Found by: a review of the code
- Test: `PlaybackTest.anAircraftIsFoundInTheMiddleOfALongSilence`

A minute in which a track has no update indexes nothing of its way, so a box that is over 3 km from both neighbouring minutes' parts is not found. Trails from before 0.13.0 are indexed only by their points.
