# A ferry that crosses and berths between two fixes is shown under way until the next

- State: fixed
- Kind: picture
- Found by: an independent test of craft that meet
- Test: `EncountersTest.aFerryIsShownAtRestByHerFirstFixAtTheOtherBerth`

With a fix every three minutes, she reports at rest on both sides of a crossing of 450 m. A radar follows her, and loses her against the quay. The second fix goes to a hidden track, and the live one keeps her speed.

`FixAssociator.contradictsLastFix` holds that a ship at rest at two such fixes has hardly moved. It does not ask whether scans have followed her from the one to the other. It now asks: a fix does not contradict one at rest if the track has been plotted steadily since, and
its last plot lies four fifths of the way. A ferry that no radar sees gives the reports of [a second ship with her identity](f4-small-worlds-break.md), and still waits for her next fix.
