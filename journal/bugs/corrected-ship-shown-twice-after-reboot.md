# After a restart of all nodes, a corrected ship that has crossed a shard's edge is shown a second time under its own MMSI

- State: fixed
- Kind: picture
- Found by: an independent test of corrections
- Test: `OutageTest.aCorrectedShipThatHasCrossedAnEdgeMeanwhileIsNotShownUnderItsOwnName`

If the ship's first fix came before its track's ghost, it started a new track, which then fitted the next fix better. A namesake needs three fixes to be proven, and was merged only then,
but two put it on the screen. Any ship was doubled like that, and a correction made it plain to see.

Two fixes that agree, within the reach of a namesake that fell silent before them, now merge the two at once. Under radar, the fix can still name the ship's new plots for about 2 s before the merge.
