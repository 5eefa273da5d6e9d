# If a boat sinks with another within about 40 m on the same course, its alarm now and then goes on with the other

- State: fixed
- Kind: distress
- Found by: sinking one craft of each small world
- Test: `AlarmLifeTest.theAlarmOfABoatThatSinksUnderWayDoesNotGoOnWithItsCompanion`

This was left of [distress-sails-off-with-another-boat](distress-sails-off-with-another-boat.md). A plot that the two boats contested went to the companion only if its
track was on the screen. A close neighbour's track is often hidden, starved or merged away, above all after a takeover, which forgets the scans that saw both. The casualty's
track then had plots without a break, as one does whose transponder has failed. It was worse than first measured: with fixes every 10 s and a takeover, 18% of alarms strayed.

`Company` now notes that scans have seen a second object beside a casualty, and the row keeps that in one spare bit. Such a casualty is merged with no calm track of another name or none.
A lone plot goes to the companion's track, or starts one if that is gone. The note ends when the companion draws off, or when the casualty is heard for 30 s without it.

In 7,200 sinkings on new seeds, with companions 15 to 60 m off and a takeover in half, no alarm strayed. On other seeds the same runs had 349 stray before. Noting only what scans
had seen left 7 of those, each with a takeover just before the first signal. Two tracks that were shown before a takeover therefore count as company too.

The cost was that [the alarm stayed behind](alarm-stays-behind-when-companion-goes.md) if it was the companion that vanished.
Plots cannot tell two silent boats apart that both sail on within two or three errors of each other. Their tracks then swap as often as before: in about 1 run of 9 at 15 m, and 1 of 40 at 25 m.
