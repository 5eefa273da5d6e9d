# On the simulated coast with awkward sensors, about two objects of 60,000 are live twice for over 10 s in two minutes

- State: open
- Kind: picture
- Found by: `real-coast` at full size
- Test: `HeightsTest.soIsAnAircraftWithTwoNamesIfOneStatesTwiceItsSpeed`

[Three causes are mended](../doubles-of-0.14.0.md), and so are [verdicts that never lapsed](../verdicts-that-lapse.md), though the count above is from before those. These are left. The test shows only the last.

| what is live twice | what the trace showed | seeds |
| --- | --- | --- |
| A hull of 110 to 330 m that states no length | About half of the scans split it, and other tracks lie within 300 m, so it is [taken for two](hull-split-in-most-scans.md). | 7004, 7007, 7101, 7122 |
| A craft beside which a neighbour's track has strayed | The tracks lie 100 to 600 m apart, and [no rule finds them close](f2-storm-doubles.md). These were not traced from their start. | 7005, 7007, 7008, 7102 |
| A named ship and a neighbour's track that has passed to her echo | `Encounters` had noted that each had an echo. With sharp fixes, that holds until the two lie within 26 m, though no scan sees both. | 7003; 1009 of 12,000 objects; 8102 of the storm |
| Ships in the first minute of a new coast | The tracks lie 50 to 230 m apart, and most have no name. These were not traced. | 1009, 2022 and five in 2033, of 12,000 objects |
| An aircraft with two names | One transponder states twice the true speed, so the two tracks differ too much in velocity to be aliases. | 7121 |

Seed 8103 of fifteen minutes of the storm also had a ship that was live twice for 12 s, which was not traced.
Seeds 7006, 7101, 7102 and 7123 had [false rafts](rough-fix-rafts-a-ship.md), and were not played again after that fix.
