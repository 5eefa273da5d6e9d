# A hull of 200 m or more that turns, or that scans split several times in a row, can still be two live tracks for over 10 s

- State: open
- Kind: picture
- Found by: the `real-coast` scenario, and sorted by an independent test of the tracker
- Test: `BrokenWorldsTest.aLongShipWhoseScansAreMostlySplitIsLiveOnce`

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

## What is left, and what it costs

A hull whose scans are split four or more times in a row, before any has shown its middle, gives the very reports of two boats in line. So does a ship that states no size, whose antenna is at one of its
ends. Such hulls are half of the small worlds' doubles, where up to half of all scans are split. Which worlds those are has changed: the test's was whole in 0.7.0.

`quality --scenario real-coast --objects 8000 --seed 9001 --seeds 1` still has two long doubles, as 0.6.0 had. Both were traced, and neither has had a fix. One is a ship of 376 m that states its size, whose
echo `Hull.covers` refuses, most likely since its course is not its heading. The other is a track that lives on the plots of two slow boats, and that a ship passes.

The way to the echo is not in a track's row. After a takeover the echo is a [hidden part](b9-echo-plots-on-hidden-track.md) for some seconds, as it always was before.
A boat that keeps station on the keel line of a ship that no radar sees is taken for its echo. If it then turns away, it is shown only after the next fix or two.

Each unclaimed plot costs one more search of the index. A track's note to a neighbour has more bits, which 0.7.0 cannot read.
