# On the simulated coast with awkward sensors, about two objects of 60,000 are live twice for over 10 s in two minutes

- State: open
- Kind: picture
- Found by: `real-coast` at full size
- Test: `HeightsTest.soIsAnAircraftWithTwoNamesIfOneStatesTwiceItsSpeed`

[Three causes are mended](../doubles-of-0.14.0.md). These are left, the commonest first. The test shows only the last.

| what is live twice | what the trace showed | seeds |
| --- | --- | --- |
| A named ship in a crowd, mostly at anchor | A neighbour's name lies within 15 m of her, and the two tracks share her plots. Two names are never doubted. In the one that was traced from its start, the neighbour's fix fell 40 m from its track, and the census moved the track there. | 7006, 7101, 7102, 7123 |
| A hull of 110 to 330 m that states no length | About half of the scans split it, and other tracks lie within 300 m, so it is [taken for two](hull-split-in-most-scans.md). | 7004, 7007, 7101, 7122 |
| A craft beside which a neighbour's track has strayed | The tracks lie 100 to 600 m apart, and [no rule finds them close](f2-storm-doubles.md). These were not traced from their start. | 7005, 7007, 7008, 7102 |
| A named ship and her own echo | `Encounters` had noted that each had an echo, when a few scans saw both. That proof then bars the rule for close tracks, though fifteen scans see only one. | 7003 |
| An aircraft with two names | One transponder states twice the true speed, so the two tracks differ too much in velocity to be aliases. | 7121 |
