# After a takeover, ships at anchor leave the screen, and some of their tracks end

- State: fixed
- Kind: picture
- Found by: an independent test at scale
- Test: `TakeoverTest.theSameShipsAreOnTheScreenUnderTheSameIdsWheneverTakeoversCome`

A fix of a ship at rest vouches for its track for 400 s, which keeps it on the screen when a radar loses it. That time was not in the row, so after a
takeover no ship was vouched for until its next fix, up to three minutes later.

`Steadiness.resume` works it out from the time of the last fix, which the row has. So it also serves rows of earlier releases.
What plots vouch for is still not restored. It lasts about four scans, and the new worker earns it again in three.
