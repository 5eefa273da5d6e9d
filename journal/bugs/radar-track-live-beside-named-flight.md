# An aircraft with a transponder can have a second, nameless live track for over 10 s

- State: open
- Kind: picture
- Found by: an independent coast of 30,000 objects, with no fault
- Test: none yet

Four of [19 long doubles](unfed-flight-stays-live.md) were these. The radar track lay 220 to 800 m off, and had had no plot for 12 s.

The cases were not traced, no scene of ours is known to show them, and no fix has been tried.
