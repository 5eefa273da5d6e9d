# Playback can miss an aircraft that crossed a small area in the middle of over a minute's silence

- State: fixed
- Kind: reads
- Found by: a review of the code
- Test: `PlaybackTest.anAircraftIsFoundInTheMiddleOfALongSilence`

A minute in which a track has no update indexed nothing of its way, so a box over 3 km from both neighbouring minutes' parts was not found.
A minute that has one point at most, or ends with its track coasting or hidden, is now also indexed on a grid over all that the craft can reach
ahead, up to 55 km. Playback then reads more blocks near silent aircraft. Doing so for every aircraft would widen most blocks.
[Older trails lack this](old-trails-miss-long-legs.md).
