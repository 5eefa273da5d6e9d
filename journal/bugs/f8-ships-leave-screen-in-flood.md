# In a large flood, 2% of the known ships can leave the screen

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `FullCoreFloodTest.evenThenEachRadarKeepsItsShipsOnTheScreen`

As few as 81.5% stayed, and 99% was missed in 4 runs of 13. A gateway that is behind sheds whole bodies, whatever ships they hold. A worker paces births by areas of 9 km,
so it cannot tell new objects in known water from the known ones. In the seeded rig, known radars lost under 1% of their rows to that.

On starved nodes the ships go when a flood of objects begins. Its [births](e2-flood-goes-unanswered.md) keep the workers busy for some ten seconds, and rows that have waited too long are
refused whatever water they lie in. With slow start, four such floods left 89 to 99% on the screen. The worst was one of two in which workers also gave way to the views. The seeded rig does not show it, even ten times slower.
Serving known water first within a sender's queue was not tried.

To see it alone, run `harbor-watch flood --data DIR --objects 3000 --times 95 --plain`, with three nodes on one core.

A gateway now learns each sensor's usual rate, and reads so much out of the bodies that it sheds (`FloodedGatewayTest.aSensorThatKeepsItsPaceIsStillSavedOutOfABodyThatIsShed`). With `--objects 6000 --times 40 --more-objects` on two cores,
99.3, 98.3 and 99.6% stayed on the screen, against 88.9% before. On one core, floods of reports left 97.8 to 99.6%. So 99% is still missed in some runs. Giving a flooding sensor its usual rate too was tried and dropped: nearly every
body then needs a reply that lists its lines. [The runs](../overload.md#the-gateway-takes-turns) have more.

The seeded rig shows it once a gateway sheds the newcomers at random (`ShortOfTimeTest.knownShipsAreStillHeardBesideAFloodOfShipsThatAreNeverFound`). [Rationing births](../one-queue-one-deadline.md#births) took the known ships' refusals there from 50 to 75% down to 2 to 17%.
In real floods of objects 97.6 and 97.9% stayed on the screen, against 96.8 and 89.6% before. Floods of reports on one core still have a dip, to 91 and 97%, against 95 and 97% before. That was not traced.

[Four later floods of objects](../refusing-on-a-full-core.md#against-090) on two cores kept 99.6 to 99.7%, where three of 0.9.0 kept 96.1 to 98.5%. Floods of reports on one quiet core kept 99.7%.
What remains is a core that is full without the flood, where fewer reports are saved than on an ordinary day.

[With 9,000 objects on one core](../refusing-on-a-full-core.md#when-the-usual-load-must-give-way-too), 93.3 and 98.7% stayed, against 80 to 98% on 0.9.0.
The seeded rig shows a cause. When all sensors flood and a sixth of the usual load is saved, one radar can go unheard throughout. It then lost 2 to 8% of its ships, in three seeds of eight.

**That cause was a wrong guess.** In the seeds that were traced, the radar that loses ships is heard, and its tracks turn tentative in the fourth to sixth second. It is heard in parts of scans, so the tracker probably takes the refused plots for misses.
Misses also end doubles, so they were not simply excused in an overload.
