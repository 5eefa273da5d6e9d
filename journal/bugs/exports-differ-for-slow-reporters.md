# Exports and incidents differ from the screen for ships that report every few minutes

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `playback.test.ts`

Of 120 two-minute views, 30 exports had an extra ship and 3 lacked one. In an incident's player a ship that had left stood still, and
`names.jsonl` lacked one that only passed through. The console loads 3 km around the screen, but exports the bare box, whose history had no
point for the leg on which a ship leaves.

Playback now gives that point in `exits`. The console and the player move the ship toward it, and an export leaves out one that is outside
by then. An incident takes names from its tracks as well as their points.
Ships were missing because 0.12.0 joined no points over 200 s apart: under it, each of the 1,210 misses in the random views of `SlowReportersTest` is on such a leg. There are now none.
