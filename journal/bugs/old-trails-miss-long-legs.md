# In trails from before 0.13.0, playback can miss a craft that crossed a small area between two points over 6 km apart

- State: open
- Kind: reads
- Found by: a review of the code
- Test: `PlaybackTest.soItIsInMinutesThatAreIndexedByTheirPointsAlone`

Those are indexed only by their points, and a playback reads 3 km around its box. A wider box finds the craft. A fix needs the archive's old
packs written anew, since reading 50 km around every box would read a few hundred times as much.
