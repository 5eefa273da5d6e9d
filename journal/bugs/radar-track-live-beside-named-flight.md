# An aircraft with a transponder can have a second, nameless live track for over 10 s

- State: fixed
- Kind: picture
- Found by: an independent coast of 30,000 objects, with no fault
- Test: `SkiesTest.noRadarTrackStaysLiveBesideAnAircraftWithATransponder`

Four of [19 long doubles](unfed-flight-stays-live.md) were these. The radar track lay 220 to 800 m off, and had had no plot for 12 s.

Rougher radars did not show it, but radars with a bias, a wrong clock or understated errors did: 58 times in 100 skies of `skies --mixed`. Their plots miss the narrow gate of a named flight, and prove a run of their own.
Its track was live at once, and was merged only some scans later. Now [the rule for close tracks](../two-only-while-shown-two.md) has it unconfirmed until then.
