# Playback and an incident's player show nothing for a call with no track

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `casualties.test.ts`, "playback shows the ring of a call that had no track, from when it was raised"

Only the live map drew rings. Both now draw them from the alerts of the period, and the player gives each alert's position. A cancellation leaves a note, so the player lists it at its time.
