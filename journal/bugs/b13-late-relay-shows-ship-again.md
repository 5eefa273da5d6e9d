# A relay that repeats old messages under new times can show a ship twice, if some of them were not heard directly

- State: open
- Kind: picture
- Found by: `harbor-watch worlds`
- Test: `BrokenWorldsTest.norDoesOneWhoseMessagesCannotBeKnownAgain`

`Relays` knows a repeat by the fix that was heard directly. Three ways past that are closed, and `aLateRelayDoesNotMoveAShipBack` has them:

- A fix from a berth that the ship has left passed for news if its first reception was lost. Berths are now remembered too.
- When one direct fix was lost, two known repeats in a row overruled the track. A known repeat no longer has that say.
- A repeat was excused if the ship could have turned back to that place, or if it lay at rest there. A sensor that has never fed the track now gets no such excuse.

Two more are closed, each with a test of its own in `BrokenWorldsTest`:

- A ship with no identity was not remembered at all. `NamelessRelays` knows its messages under way by position and velocity, even if they are rounded.
- A fix whose stated velocity was false was remembered without it, and looked up with it.

Of 5,000 small worlds, five then still had a relay's double. Knowing rounded nameless repeats cured at least one. The others lose direct fixes or round them, and most also have a false velocity or no identity.
A repeat of a message that was never heard is now also known by lying on [the transponder's route](../transponder-record.md), which cured one of the three worlds in the test. That needs a name, and fixes that lead to each other.
The two that are left are a boat that circles with no velocity behind a feed that rounds, and a ship with no identity. This was not run on real processes.
A ship that only the relay hears is shown where the relay says, since nothing tells how old that is. One on a long and uneven delay takes a minute to become live.
