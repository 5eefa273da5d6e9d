# Exports and incidents differ from the screen for ships that report every few minutes

- State: open
- Kind: reads
- Found by: an independent test of the console
- Test: none yet

Of 120 two-minute views, 30 exports had an extra ship and 3 lacked one. In an incident's player a ship that has left stands still, and
`names.jsonl` lacks one that only passed through. From reading: the console loads 3 km around the screen, but exports the bare box, whose
history has no point for the leg on which a ship leaves. Not yet attempted.
