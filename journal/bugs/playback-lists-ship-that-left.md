# Playback listed a ship that had left the box before the span

- State: fixed
- Kind: reads
- Found by: an independent record of what clients received
- Test: `PlaybackTest.everyMomentIsAsItWasShownWhateverTheSpanTheBoxAndTheStep`

Shards gave only the points inside the box, so a ship that had sailed out looked like one that lay silent at its edge. Playback now knows
[when each track was shown](playback-drops-ship-ended-later.md).

At first a ship stayed in the box until its first point outside. A recorded run then listed 1 track of 2,862 for 3 s too long, so the moment of leaving
is now found between the two points.
