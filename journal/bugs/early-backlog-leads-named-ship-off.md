# After an outage of 30 to 40 s, a named ship's track could follow a neighbour's plots, and then jump back

- State: fixed
- Kind: picture
- Found by: a replay of the simulated coast, stopped twice for 36 s
- Test: `OutageTest.norIfItBeginsSoonAfterHerLastReport`

A named ship [waited for its fix](backlog-leads-named-ship-off.md) only after a gap of 10 s, and the last 30 s of a radar's backlog began 6 s after its last report. It now waits
after any outage of over 30 s. In 20 runs of 1,500 objects, named tracks that a merge then moved by over 120 m fell from 61 to 15. It makes [a smaller fault](named-ship-takes-clutter-after-outage.md) more common.
