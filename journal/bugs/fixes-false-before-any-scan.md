# A ship is shown twice if its fixes were already false, or came only by a late relay, when a radar first saw it

- State: open
- Kind: picture
- Found by: `harbor-watch worlds --with drifting-fixes`
- Test: `TransponderTest.aShipThatOnlyALateRelayHearsIsLiveOnce`

The fixes and the echo were then never in one place. A boat with a transponder and no echo, and a nameless ship elsewhere, give the very same reports, and are far commoner. So both tracks are live, and `TransponderTest.aBoatWithNoEchoIsLiveAsternOfANamelessShip` holds that side.
A position that stands still with a speed beside it does not tell the two apart, since a boat that has stopped can send an old speed.

Flights differ: one with no echo does not fly in formation with one that has no transponder, so its track is unconfirmed.

So it is if a companion alongside vanishes as the fixes turn false, and its track goes on with the ship's echo (worlds 7710174 and 7710047). A ship with true fixes, whose echo fades as the two part,
gives the same reports, and is two craft. `TransponderTest.aBoatWhoseEchoFadesAsItPartsFromACompanionIsStillShown` holds that side. But it lets one of the two be unconfirmed, which would cure the double too, so 7710174 stays a known bug.

Only the identity is ambiguous, and the double can be avoided: a fix that covering radars never see could be unconfirmed. That has not been tried. Zones would then not judge a real boat with no echo, and the test of that side would have to allow it.
