# A long ship under way can be live both at her antenna and at her middle for over 10 s

- State: open
- Kind: picture
- Found by: an independent coast of 30,000 objects, with no fault
- Test: none yet

Five of [19 long doubles](unfed-flight-stays-live.md) were ships of 260 to 390 m, whose antenna is 100 to 140 m from what radar sees. Three also repeat an old speed and course.

The cases were not traced, no scene of ours is known to show them, and no fix has been tried.
