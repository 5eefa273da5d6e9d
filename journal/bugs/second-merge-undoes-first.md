# Merging a survivor into a third track undoes the first merge

- State: fixed
- Kind: picture
- Found by: an independent test of the record
- Test: `CorrectionsTest.aMergeHoldsWhenItsSurvivorIsMergedInTurn`

The suppressed track watched the survivor's id. Any further merge closed that id, so the survivor seemed gone and the object was shown again.

`Heirs` remembers under which id a merged or suppressed track's object went on, and the watch follows it. A neighbour that is asked for a track which has moved on
says where to, with its ghosts. Rows of suppressed tracks restore this after a takeover. A merge that the tracker itself makes within a second of one can still be missed.

A survivor that cannot be found is now waited for 6 s on its own shard too, since it may just have been handed over.
