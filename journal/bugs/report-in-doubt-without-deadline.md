# In a flood, resent reports were refused, and so stayed in doubt, though their worker could have saved them in time

- State: fixed
- Kind: overload
- Found by: an independent reading of the changed tests
- Test: `ShortOfTimeTest.halfAsManyAreAllSavedInTimeWhileTheFloodLasts`

This is what [deadlines](e10-report-in-doubt-saved-late.md) left. Without one, only `saved` or `late` settles a report. Of 10,000 resent rows, an idle worker saved all within 3 s, and a flooded one under half.

A strain shortens every wait to 1.2 s, to keep its queue short. That gains nothing for a resent row, which would come again. Such a row may now wait the usual 2.6 s, less what slow steps, links or readers need.
The cost falls on the same sender's new rows, which wait behind it.

An earlier trial of this gained nothing, since its test resent more than an idle worker can save in 3 s.

One node with a ninth of a core was flooded with four times what it saved. The same client resent 10,000 rows every few seconds. Before the fix 47% of those were saved, and no request whole. With it 92% were, and 8 requests of 11 whole. All were answered within 2.8 s.
