# The plots of a long ship at anchor that states no size are listed on a hidden track, so a read by the ship's track lacks them

- State: open
- Kind: picture
- Found by: a reading of the tracker
- Test: `SizeTest.soAreThoseOfAShipAtAnchorThatStatesNoSize`

It once held for every long ship. Now a ship under way, or one that states where its antenna is, [takes its own plots](f3-long-doubles-by-cause.md).

For the rest, `Parts` keeps the echo as a hidden track, since it may be a boat alongside, which would carry the ship's track off between two fixes.
`Changes.apply` lists each report on the track that it moved. The plots are stored, and a read by area or sensor finds them.

Listing them on the whole would cure it where both tracks have one owner. Across an edge the plot would have to be forwarded after it has been applied. It has not been tried.
