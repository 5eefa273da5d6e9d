# A few late plots that fit no track are left out of every trail if their worker dies within 1.5 s

- State: open
- Kind: picture
- Found by: the fix of [gaps after a backlog](backlog-leaves-gap-in-trail.md)
- Test: `LateReportsTest.soAreAFewLatePlotsThatFitNoTrack`

Late plots that fit no track make a hidden one, whose trail is in memory only. With six or more it is judged at once, unless the step's budget is short. With fewer it waits for a lull, and a takeover meanwhile loses its points.
The plots themselves stay in `/v1/observations`. A move of the cell loses nothing.

Judging it at once bent a named ship's trail with a neighbour's plots. The trail would have to go in the row, or be made again from the log.
