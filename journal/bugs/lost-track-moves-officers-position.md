# When its track ends, or in a restore, an officer's call moves to the track's last place

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `OfficersCallsTest.aCallOutlastsItsTrackAndKeepsTheStatedPosition`

An alert had one place, and a lost track's last position took it, 6 km from the typed one. Keeping only the typed one would hide where a drifting ship sank.

The alert now has both, the second as `last_lat` and `last_lon`, and the map draws a ring at each.
