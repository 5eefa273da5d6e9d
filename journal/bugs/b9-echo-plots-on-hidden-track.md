# The plots of a long ship's echo are listed on a hidden track, so a read by the ship's track lacks them

- State: open
- Kind: picture
- Found by: a reading of the tracker
- Test: `SizeTest.thePlotsOfAShipsEchoAreListedOnItsTrack`

`Parts` keeps the echo as a hidden track, since its plots lie too far from the antenna to update the ship's. `Changes.apply` lists each report on the track that it moved.
The plots are stored, and a read by area or sensor finds them.

Listing them on the whole would cure it where both tracks have one owner. Across an edge the plot would have to be forwarded after it has been applied. It has not been tried.
