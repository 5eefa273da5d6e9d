# If radar first saw a lifeboat within 60 m of a silent casualty under way, or 40 m at rest, the alarm could end up away from her

- State: fixed
- Kind: distress
- Found by: variants of a test
- Test: `UnseenCasualtyTest.anAlarmStaysAtHerWreckThoughHerTrackMayHaveGoneOnWithACloseLifeboat`, `UnseenCasualtyTest.anAlarmStaysWithHerAsACloseLifeboatDrawsOff`

This was left of [alarm-sails-off-with-lifeboat](alarm-sails-off-with-lifeboat.md), which has the counts. The middle of the two plots lies 15 to 30 m from her course, which is itself known only to about 8 m.
So the boat passed for her other end, and had the alarm when she sank. If she hoisted it instead, [the alarm stays behind](alarm-stays-behind-when-companion-goes.md) in up to 7 runs of 100.

Asking for odds of 20 to 1, and not 150, was tried. At 60 m and 5 m/s, 22 alarms of 100 then sailed off, and not 38. But 7 of 1,800 split hulls left their alarms behind, and not 1, and so did up to 22 of 100 that hoisted the boat.

A stiffer course, and more scans to weigh, were tried too. Each trades one wrong place for another, or gains too little to tell from chance, so none was kept:

| of 100 | sailed off at 1 m/s, 40 and 60 m | at 5 m/s | left behind after hoisting at 1 m/s, 40 m | left behind by a slowing hull of 40 m that splits |
| --- | --- | --- | --- | --- |
| As it is | 69, 15 | 97, 43 | 2 | 0 |
| A tenth of the swerve | 60, 13 | 95, 38 | 1 | 0 |
| That, and 25 scans for 12 | 34, 2 | 94, 30 | 11 | 5 |
| A hundredth, 25 scans, and 33 s of trail | 27, 1 | 92, 26 | 15 | 15 |

The alarm is now [at both places](../two-places-for-a-casualty.md) while the evidence is this weak. [A little is left](alarm-misjudges-a-very-close-lifeboat.md).
