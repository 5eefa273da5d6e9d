# A long ship that states no size, or whose track has just begun, could be two live tracks for over 10 s

- State: fixed
- Kind: picture
- Found by: the `real-coast` scenario, and sorted by an independent test of the tracker
- Test: `BrokenWorldsTest.soIsOneThatWasMostlySplitWhenItWasFirstSeen`

It happened to about two objects of 60,000 in a run, and 570 were on the screen twice with unconfirmed tracks counted in. Most of both are gone; see [the figures](../doubles-of-0.8.0.md).

## The causes, and what was done

A tracer printed each long spell's tracks, with the true source of each report and the rule behind each merge. Four causes were behind nearly all.

| cause | fix | test, in `SizeTest` |
| --- | --- | --- |
| A named ship's track lay at its antenna, and its plots up to 170 m off. It was starved, so it took neighbours' plots, was merged onto them, or swung between antenna and middle, leaving a second track each time. | The track keeps the way to its echo, and takes both (`Antennas`). Each fix measures that way anew. A nameless track that scans see in the ship's place is merged into it. | `aShipInACrowdHasOneTrackAtItsAntenna` |
| A scan's two end plots were fused only in clear water, and almost no water on the coast is clear. | `Straddles` looks for the track between them, asks for plainer evidence in a crowd, and learns how far apart the ends are. A lone end is then listed on the ship. | `aNamelessHullInACrowdIsOneShipThoughScansSplitIt` |
| After a run of split scans each end had a live track. | `Ends` merges them once three plots have fallen between. | `theEndsOfAHullThatWasFirstSeenSplitBecomeOneShip` |
| A named track that scans had long missed was merged with a newcomer on another ship's hull, which no rule could then hide. | Only a fix carries such a track on. | The offline runs; `aShipThatScansHaveLongMissedDoesNotLendItsNameToANewcomer` also passes without it. |

An unconfirmed track is now also merged with a newcomer that has its object. It used to stay on the screen until its score ran out.

On a sea of 4,000 ships with five times the usual share of long hulls, four runs, each step added to the last:

| | live twice for over 10 s | for over 7 s | over 10 s with unconfirmed | id switches an hour |
| --- | --- | --- | --- | --- |
| 0.7.0 | 4 | 14 | 776 | 2.6 |
| The way to the echo | 3 | 10 | 557 | 1.7 |
| Fusing in crowds | 1 | 2 | 361 | 1.2 |
| Merging unconfirmed tracks, and only a fix carries on | 0 | 1 | 175 | 1.1 |

Those seeds were tuned on. The last step's merging was later narrowed, which gave back about a third of its gain.

## What failed

- Making a named ship unconfirmed while it lies off its last fix's course cost half a point of live time, and did not help on fresh seeds.
- Merging any unconfirmed track by the scans alone joined real neighbours: id switches in a storm rose from 0.33 to 0.60 an hour. One of the two must be a newcomer.
- `Ends` at first took two plots as proof, and allowed a sixth of all scans to see both. It merged ships at anchor 270 m apart. With no axis asked for, it cost one real radar's scene 23 points on the screen.
- Fusing went on for good between two boats that had parted, so it now stops after eight scans with no plot in the middle.
- A ship that states no size took a boat 190 m ahead for its echo. No other track may now lie at its antenna, or as near on its keel.

## The causes that 0.8.0 left

Every spell of over 6 s in 400,000 objects of `real-coast` was read, and those of over 8 s on a sea with ten times the share of long hulls. Each test named below was seen to fail without its fix.

| cause | fix | test |
| --- | --- | --- |
| A ship that states no heading was taken to point along its course. A long hull lags a turn by up to 90°, so its echo was refused or dropped. This was the commonest. | The hull may point off the course by as much as that has lately turned (`Hull.noteTurn`). | `SizeTest.aShipWhoseHullLagsItsTurnIsLiveOnce` |
| A ship took a boat on its keel line for its echo. The boat was hidden, and the true echo had a track. | A track whose ends scans have shown, and that reaches the antenna, comes first. A newcomer holds off an older track. | `SizeTest.aShipGivesUpABoatAsternForAHullWhoseEndsScansShow` |
| In a crowd, two tracks each took one end of a hull, and its middle by turns. | `Turns` merges them, by the scans alone. | `SizeTest.twoTracksThatTakeTurnsAtAHullInACrowdBecomeOne` |
| Two tracks settled where the wrong ranges of two far radars cross, and each lived on both boats. This was the double at anchor after radars had moved. | `CrossedPairs` sees that their plots lie towards each other, and moves them. | `CrossedPairsTest` |
| A ship that dropped its echo forgot its scans, but not since when it had been watched. That looked like proof that it was one with any neighbour. | It forgets both, and looks for its echo at once. | None of its own. In 20 runs, this alone cut id switches from 0.95 to 0.89 an hour. |
| A boat left its berth between two scans. Its fix only claimed the new track, and the old one stayed live for 30 s. | A fix that heads away from the berth moves the name at once. | `BrokenWorldsTest.aBoatThatLeavesItsBerthBetweenScansTakesItsNameAlong` |

On 20 runs of that sea, which were tuned on, long doubles fell from 7 to 1, spells of over 5 s from 59 to 32, and those of over 10 s with unconfirmed tracks from 1,026 to 588.
[Fresh seeds](../doubles-of-0.9.0.md) have the figures that count. `quality --scenario real-coast --objects 8000 --seed 9001` now has none.

What failed this time:

- One rule that two near tracks stay live only on evidence of two objects. `Turns` is as far as that goes. Most traced pairs had such evidence, since scans did see both: a wrong echo, crossed ranges, or a hull's two ends.
  Asking it of tracks 30 m apart hid boats in company in five more small worlds.
- Letting any long hull point off its course, turn or no turn, hid boats abeam of a ship and gave them its name.
- Forgetting after 4 s that a boat had passed a ship under way hid passing boats.

## What 0.10.0 left, and what it costs

- A ship that states no size, between two nameless tracks on its keel line, [can take the wrong one](unsized-ship-takes-nameless-neighbours-echo.md) until a scan splits its hull.
- In a track's first seconds, a hull's ends can give it a false velocity. It then lives for some 10 s before scans have missed it often enough.
- A hull that is split in up to half of all scans. One that [most scans](hull-split-in-most-scans.md) or [all](hull-split-in-every-scan.md) split is still doubled.
- A lost track that one false plot revives, at the edge of a radar's cover, was live for 25 s once.

The way to the echo is not in a track's row. After a takeover the echo is a [hidden part](b9-echo-plots-on-hidden-track.md) for some seconds. A ship's last turns and the lean of a track's plots are learnt anew too.
A boat that keeps station on the keel line of a ship that no radar sees is taken for its echo. So is one up to 35° off that line, in the ship's first minute or after a turn.

Each unclaimed plot costs one more search of the index, and each rough plot a few multiplications. A long ship that states its size now costs a search at each fix.

## With one likelihood for the ends

[That](../hull-likelihood.md) replaces `Turns` and the rules for ends above. It follows the plots afresh, so a false first velocity no longer matters. Each cause that it left was traced, and each test was seen to fail before its fix.

| cause | fix | test |
| --- | --- | --- |
| A named ship's far end had a track that was never tried with it. The hull's reach was measured from the antenna, 300 m off. And a pair that was passed over rested for four plots, which is 13 s under one slow radar. | The reach is from the echo. A rest lasts 3 s at most. | `BrokenWorldsTest.aLongShipWhoseScansAreMostlySplitIsLiveOnce` |
| A hull that over half of the scans split was taken for two boats, and not tried again once scans mostly saw both. | The trial also weighs a hull that 55% of scans split. If that is about as likely as two boats, the junior is unconfirmed, and the pair is tried at each plot. It is not merged; see below. | `soIsOneThatWasMostlySplitWhenItWasFirstSeen`, `soIsOneThroughARunOfSplitScans` |
| A named ship at rest had a track at each end. The account of one hull began at a lone end, whose mate had gone to a track since ended. | An account that finds no split and misses scans is begun again at the first split. | `soIsANamedOneThatLiesAtRestOrGetsUnderWay` |
| A ship that radars miss got under way, and its echo counted as a passing boat. | A track that sails in such a ship's place is unconfirmed meanwhile. | The same |
| At a cold start in a crowd, a ship of 398 m that states no heading and no antenna was merged with the first neighbour that fitted, and its own hull kept a track. | No rule merges it while another track is a tenth as likely to be its echo. | `SizeTest.aShipThatStatesOnlyItsLengthTakesTheHullOnItsCourseAndNotABoatOffIt`. The guard on merges by `Sightings` has only seed 101 to show it. |

Of the 1,174 worlds among the first 2,000 that have a ship, 19 had a craft live twice for over 10 s, and 7 do now. The first 26 s of `real-coast` with seed 101 have no spell of over 5 s, for two of over 7 s. All were tuned on.

## What no tracker can decide

Take any hull, and put a boat at each of its ends instead. Let the radar fail to resolve the two in just those scans that did not split the hull. It then gives one plot between them, where the hull's middle was. The two worlds have the
same reports, since a plot has no size and a radar does not state its resolution. One has one craft and the other two, so any picture is wrong in one of them. `SplitHullTest.soAreTwoThatNowAndThenGiveOnePlotBetweenThem` holds the boats' side.

Only how common each world is can choose. One track is shown if most scans give the middle, and two with one unconfirmed if about half do. **Both are live, and a hull is doubled, in these cases:**

- Every scan so far [has split it](hull-split-in-every-scan.md), or about four in five: worlds 302, 430, 840 and 903.
- Its ends lie within a few errors of a plot from each other, where two boats often give one plot, and over three scans in five split it: world 1903, after seven such scans in a row.

The other two of the seven (172 and 546) are aircraft, and count under [worlds that break](f4-small-worlds-break.md).
A long ship that states neither heading nor antenna can still take a boat that keeps station on a possible line of its keel for its echo, until a scan splits its hull. The same reports would come if that boat were the hull. Seed 101 still does so.
