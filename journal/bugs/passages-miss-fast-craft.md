# Playback and "Who was here?" missed a craft whose positions lay over 3 km from the area that it crossed

- State: fixed
- Kind: reads
- Found by: an independent test of the archive
- Test: `ArchiveTest.aFastCraftIsFoundInEveryBoxOnItsWayHoweverFarApartItsPoints`

Only 3 km around the box were read. Reading 20 km would take thirty times the water. Instead a fast track's minute is also indexed along its legs and its course, and the far end of a leg is asked for by the track's id (`LongLegs`).
See also [what remains](long-silent-flight-is-missed.md).
