# An aircraft or a drone that loses its fix and then signals an emergency is never marked

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `ModeSDecoderTest.anAircraftThatHasLostItsFixIsMarkedWhereItWasLast`, `RemoteIdTest.aDroneThatHasLostItsFixIsMarkedWhereItWasLast`

It has the cause and the fix of [distress-without-new-position](distress-without-new-position.md), in the decoders of SBS, Mode S, Remote ID and
MAVLink. These formats repeat their state, so `Repeats` passes it on when it is new, and then every 10 s while no position carries it. Waiting a
moment for the next position was dropped, since an aircraft that crashes sends none.
