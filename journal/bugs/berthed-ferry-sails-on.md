# A ferry that crosses and berths between two fixes is shown under way until the next

- State: fixed
- Kind: picture
- Found by: an independent test of craft that meet
- Test: `EncountersTest.aFerryIsShownAtRestByHerFirstFixAtTheOtherBerth`

With a fix every three minutes, she reports at rest on both sides of a crossing of 450 m. A radar follows her, and loses her against the quay. The second fix goes to a hidden track, and the live one keeps her speed.

`FixAssociator.contradictsLastFix` holds that a ship at rest at two such fixes has hardly moved. The first cure excused a ship that scans had followed, and left those with no radar, or with a radar for part of the way.
Now [the fix that is due brings her to rest](../next-fix.md) wherever she can have gone (`SeldomHeardShipsTest`).
