# A relay that repeats old messages under new times could show a ship twice, if some of them were not heard directly

- State: fixed
- Kind: picture
- Found by: `harbor-watch worlds`
- Test: `BrokenWorldsTest.norDoesOneWhoseMessagesCannotBeKnownAgain`

`Relays` knew a repeat only by the very fix that was heard directly, or by the transponder's route. So a relay drew a second ship when those fixes were lost or rounded, stated no velocity, or had no identity and came from a berth.

Such messages are now remembered too, by the position that they were sent with. And a sensor that has lately repeated others is [known as a late relay](../one-echo-one-track.md#relays), so the rest of its
messages need not be known again. Of 500 worlds with a relay, it doubled a ship in 34 before and in 1 now. This was not run on real processes.

In that one, seed 600102 with a relay forced on, no message had yet been heard directly. That cannot be mended. These two worlds give the same reports:

- One ship, whose echo a radar sees, and whose fixes come only by a relay that is 50 s late.
- A nameless ship, and 50 s astern of it a boat with a transponder and no echo, whose receiver is on time.

A takeover forgets the messages, but the row keeps a named ship's route, and [which sensor repeats a nameless one](takeover-forgets-relays-and-rivals.md).
