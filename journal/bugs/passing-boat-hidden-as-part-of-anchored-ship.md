# A boat that passes an anchored ship is taken off the screen for up to three minutes

- State: fixed
- Kind: picture
- Found by: an independent test of the tracker
- Test: `PassingBoatTest.aPassingBoatStaysOnTheScreenUnderItsId`

It took a ship that sends AIS and that the radar does not see. A boat that passed within 200 m was merged into it, as the echo of a long hull.

`Echoes` told a passing boat by one moment's velocities, and a few knots are within their errors. One review at which they agreed hid the boat.
After that nothing asked whether it had moved.

`Passage` now keeps where a track lay from each ship near it, starting from the track's trail. If the range has changed by more than the errors, or the
bearing by more than the hull's turn, the track is no part of that ship for the next 90 s, and a hidden one is let go. A track that has long been shown
beside a ship at rest is watched for 75 s before it can be hidden, and is unconfirmed meanwhile.

The trail alone, 28 s, was too short for a boat at two knots. Applying the rule unchanged to ships under way doubled four more ships in 1,000 small worlds, because
either track can slip along the hull. There the velocities must differ too, or else the track only stays on the screen.

A boat that first appears within the hull's reach is still hidden until it has moved about 40 m.
