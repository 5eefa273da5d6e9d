# The plots of a long ship's echo are listed on a hidden track, so a read by the ship's track lacks them

- State: fixed
- Kind: picture
- Found by: a reading of the tracker
- Test: `SizeTest.soAreThoseOfAShipAtAnchorThatStatesNoSize`

A ship under way, or one that states where its antenna is, now [takes its own plots](f3-long-doubles-by-cause.md). For the rest, `Parts` keeps the echo as a hidden track, since it may be
a boat alongside, and `Changes.apply` listed each report on the track that it moved.

A part's report still moves the part, but is listed on its whole. A plot cannot be forwarded after it has been applied, so a part now goes to its whole's owner, and its plots follow it there.
That also holds for a flight's second transponder.

The plots from before the echo is known to be a part stay where they were listed, and so does a signal of distress, which shows its track. A boat that is wrongly taken for a part has its plots listed
on the ship for that time. On three new seeds of `real-coast`, reports on their own object's track rose from 98.0% to 98.3%, and doubles and the shares on the screen and live did not move.
