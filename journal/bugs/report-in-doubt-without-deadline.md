# In a flood, a report of unknown outcome whose sender names no deadline can stay in doubt for over 3 s

- State: open
- Kind: overload
- Found by: an independent reading of the changed tests
- Test: `ShortOfTimeTest.halfAsManyAreAllSavedInTimeWhileTheFloodLasts`

This is what [deadlines](e10-report-in-doubt-saved-late.md) left. Without one, only `saved` or `late` settles a report. Of 10,000 resent rows, an idle worker saves all within 3 s.
A flooded one saves under half and refuses the rest, though it serves their sender's new rows. They are saved if they are sent again, so none is lost.
That file has the two attempts to let such rows wait longer, and why they were dropped.
