# In a storm, a nameless drone that turns is shown over 50 m from its place for 1 to 3% of the time

- State: open
- Kind: picture
- Found by: the `tessaly-storm` and `real-coast` scenarios
- Test: `ShortfallsTest.namelessDronesAreOnTheScreen`

The scorer counts such a drone as off the screen. The guess that ships beneath it take its plots was wrong. In the seconds that were traced it nearly always had its own track on the screen,
which had coasted straight on through a silence, or had overshot on a far radar's plots, while the drone turned by 5 to 12° a second. Matched within 150 m, and not 50, 99.9% are on the screen, and not 98.8%.

Nothing can place a drone that turns unseen. For the overshoot, the agile model was made to go on turning at the track's recent rate. In eight storms that took drones only from 94.8% to 95.0%, and was not kept.
Letting the agile model turn 60% harder took drones from 96.5% to 96.6% in two storms, and from 99.7% to 99.2% in `overflights`. It was not kept.

They were also live for only 82 to 85% of the time, in part because `Suspicion` took a ship beneath for a rival. Two settled tracks that cross are no longer rivals, which gave 3 to 4 points on two sets of seeds, with no more
doubles (`SmallCraftTest.dronesThatCrossAnchoragesAreMostlyLive`).

Expecting a nameless track of 12 to 40 m/s to hold its course for 8 s, and not 30, took six small storms from 97.4% to 97.3%. It was not kept.
