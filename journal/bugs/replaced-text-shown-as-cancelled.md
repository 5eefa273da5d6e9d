# The console marked a ship's text of a fire as cancelled when she sent a further one

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `distress.test.ts`, "a text that a later one has followed is not called cancelled"

An alert that gives way to a later call's is inactive, and the console called every inactive call cancelled. It now says "replaced by another alert".
It goes by the note that the cluster adds then, as 0.12.0 does too, since a new field would change the alerts' format.
