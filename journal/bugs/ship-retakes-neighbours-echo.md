# A ship that states no size took a nameless neighbour's echo while her own was just getting a track, and was live twice for over 10 s

- State: fixed
- Kind: picture
- Found by: the `real-coast` and `tessaly-storm` scenarios
- Test: `NeighboursEchoTest.theBoatIsShownIfHerOwnEchoAheadHasJustGotATrack`, `NeighboursEchoTest.sheDoesNotTakeBackAnEchoThatSheHasJustGivenUp`

Both long doubles were traced in replays. No cluster was run.

- In `real-coast` seed 2200001 she took a boat 94 m astern, while her own echo had a track 110 m ahead. That was 7.6 s old: too old for a newcomer, and not yet steady, so it was no rival.
  One on the screen now counts for 15 s, and on her other side up to half as far again.
- In `tessaly-storm` seed 2200004 she gave up a neighbour's echo, and took it back 2 s later, before her own had a track. She now waits 7.5 s. A takeover forgets that wait.

| before; after | longest double, s | live, % |
| --- | --- | --- |
| `real-coast` 2200001 | 13; under 6 | 99.81; 99.81 |
| `tessaly-storm` 2200004 | 11; under 6 | 99.27; 99.27 |
| `real-coast` 2200002 | 6; under 6 | 99.73; 99.73 |
| `tessaly-storm` 2200001 | under 6; under 6 | 99.74; 99.74 |

A thousand `worlds` and twenty `skies` gave the same figures as before. The other seeds of the manual were not run again.

[A boat that has long been beside her](unsized-ship-takes-nameless-neighbours-echo.md) is an open bug.
