# A relay that repeats old messages under new times can show a ship twice, if it has no identity or shares one

- State: open
- Kind: picture
- Found by: `harbor-watch worlds`
- Test: `BrokenWorldsTest.aLateRelayDoesNotShowAShipWithNoIdentityAgain`

`Relays` knows a repeat by the fix that was heard directly. Three ways past that are closed, and `aLateRelayDoesNotMoveAShipBack` has them:

- A fix from a berth that the ship has left passed for news if its first reception was lost. Berths are now remembered too.
- When one direct fix was lost, two known repeats in a row overruled the track. A known repeat no longer has that say.
- A repeat was excused if the ship could have turned back to that place, or if it lay at rest there. A sensor that has never fed the track now gets no such excuse.

Of six shrunk worlds with a relay's double, that cured at least one. The others have a ship with no identity, a shared one, or no true velocity, so that its messages are not recognised. No fix has been tried for those.
A ship that only the relay hears is shown where the relay says, since nothing tells how old that is. One on a long and uneven delay takes a minute to become live.
