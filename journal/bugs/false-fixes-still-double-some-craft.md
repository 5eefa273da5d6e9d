# A craft whose fixes are led slowly away, or freeze at its berth, can still be live twice

- State: open
- Kind: picture
- Found by: `harbor-watch worlds --with drifting-fixes`, and the scenario `faulty-transponders`
- Test: `BrokenWorldsTest.aCraftWhoseFixesLeaveItByDegreesIsLiveOnce`

No one fix is then out of place, so the named track follows the fixes, and its echo begins a nameless one. `Partings` joins the two again, but only in clear water, once the echo is off
any hull that the ship may have, and if the echo has kept a course that the fixes have left. Until then both are live, often for 10 to 30 s.

A position that freezes at the berth keeps its course too. It gives the very reports of a boat with no echo that a nameless ship leaves behind, but for repeating exactly, which many receivers do at rest.

A false position also doubles a flight that has a second identity, or a ship that a relay repeats too. [The record](../transponder-record.md) has the counts.
