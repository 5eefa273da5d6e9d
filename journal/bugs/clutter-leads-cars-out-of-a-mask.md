# Sea clutter beside a masked road brings its cars to the screen

- State: fixed
- Kind: picture
- Found by: a trial of radar masks with clutter, cars and a shard's edge
- Test: `MaskTest.oneEchoBeyondTheMaskDoesNotShowACarButABoatThatSailsOnIsSoonShown`, `ShoreRoadTest`

A masked track is followed unseen, and earns a full score. When a car was missed or had driven out of sight, its track could take one plot of
clutter outside the mask, and was live at once. It could then go back to the road, and stay on a lamp post. No release had this.

A track that leaves a mask now starts over, and must prove itself outside as a new one does. That delays a boat that puts to sea from a masked berth by a few scans.

These are the sums of ten runs of ten minutes each, on the road of `ShoreRoadTest`.

| plots of clutter in a scan | tracks that came out of the mask | updates shown on the road |
| --- | --- | --- |
| 4 | 30 → 3 | 622 → 4 |
| 20 | 60 → 7 | 305 → 13 |
| 60 | 146 → 17 | 198 → 14 |

What is left is clutter's own false tracks, which are as many with no road. That a track was masked is not saved, so a new worker or shard
learns it at the track's next plot or review.
