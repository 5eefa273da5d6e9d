# A note on a boat that was wrongly identified showed on the real ship once the identity was taken back

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `NamesakesNotesTest.oneWrittenUnderASupervisorsIdentityFollowsItOnlyIfThatHasStood`

A note keeps the identity that its track had, and follows that to other tracks unless its own is a live namesake. Taking the identity back ended the namesake, so the note passed to a ship 38 NM away.

A note now records that the identity was a supervisor's. It then follows only if its own track is still known and bears it. Testing that for every note would have kept them from a ship whose name has moved to a new track.
Notes from before this fix have no such mark, and run out within 30 days.
