# A boat that passes under a noisy radar, or alters course, is called for loitering

- State: fixed
- Kind: rules
- Found by: an independent test of the fixes
- Test: `EvidenceTest.aBoatThatPassesDoesNotLoiterThoughItsPlotsAreRoughOrItAltersCourse`

The fix for [circling ships](circling-ship-never-loiters.md) excused only a way within a fifth of `within_m` of one line, whatever its error. A passage may now bend by a right angle, plus noise.
So a ship on a wide circle is called only after half a turn, even if `after_s` is shorter. No release had this bug.
