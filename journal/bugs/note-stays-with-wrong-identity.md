# A note on a boat that was wrongly identified showed on the real ship once the identity was taken back

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `NamesakesNotesTest.oneWrittenUnderASupervisorsIdentityFollowsItOnlyIfThatHasStood`

A note keeps the identity that its track had, and follows that to other tracks unless its own is a live namesake. Taking the identity back ended the namesake, so the note passed to a ship 38 NM away.

A note now records that the identity was a supervisor's. It does not follow if its own track, or the one that this was merged into, no longer bears it. The correction also strikes the identity from the note, since notes outlast trails. Testing that for every note would have kept them from a ship whose name has moved to a new track.
The first fix looked only at the note's own track, which a merge freezes with the identity, as a second test found. It also kept a rightly identified ship from her notes once her old trail had expired.
If the controller is down at the correction, only the trail tells, for as long as it is kept. Notes from before this fix have no such mark, and run out within 30 days.
