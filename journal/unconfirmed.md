# A third state, in place of hiding

**The problem.** In 8 of 154 full storms, 0.4.0 showed some object as two live tracks for over 10 s. Its only answer to a doubt was to hide the
track, which took a real ship off the screen nine times in ten, so the threshold had to be timid: odds of 0.2.

**Options.** Refitting the odds had stopped paying ([doubles.md](doubles.md)). A trial that left tracks out of the scored picture at odds of 0.04, and
fed nothing back, left 1 of those 8; lower thresholds gained nothing more.

**What was built.** Two things are published as `unconfirmed`:

- A track that is live to the tracker, but whose running odds of being a double are over 0.04, or that has not been found since an outage. The
  tracker's own rules still treat it as live. It is no longer a rival to its neighbour, so only one of a pair is demoted.
- A track that the tracker has hidden, until its score is under -4 or eight scans have missed it; and one that is proven but not yet told from a neighbour.

The second is what keeps ships on the screen. A storm of 8,000 objects, six seeds:

| | live, % | in the harbor | on the screen | in the harbor | real objects leaving it, an hour |
| --- | --- | --- | --- | --- | --- |
| Hiding only | 99.29 | 98.68 | 99.29 | 98.68 | 2.92 |
| With the third state | 98.64 | 96.80 | 99.72 | 99.67 | 0.25 |

**A wrong guess.** I let a track that was shown again start from its present odds, so that it could come back unconfirmed. That also put it on the
brink of being hidden again. In 40 cold starts of `CensusTest`'s anchorage, 27 ships were missing after 30 s; with the start capped at 0.04, 9.
Dropping the hiding at 0.2 altogether gave 13, so it stays.

## The weights

The old weights of `DoubleOdds` came from a script that was not kept. `RecordDoubles` and `FitDoubleOdds` replace it, with the same features and form.
The labels are the scorer's: a track is a double in the first 8 s of a spell of 3 s or more, with unconfirmed tracks counted in.

The examples came from `tessaly-storm` with seeds 200000 + 10i + k (i under 12, k under 7), and from `harbor`, `storm-mixed`, `one-radar`, `edges`, `convoys`,
`crossings`, `crowd-appears` and `silent-radars` with seeds 200000 to 200011: 27,817 doubles and 184,379 sampled sound tracks. They were recorded with the
old weights in the loop, so a new recording gives similar weights and not the same. On the fifth of the runs that was held out:

| sound tracks doubted | seconds of doubles caught, old weights | new |
| --- | --- | --- |
| 0.28% | 34% | 43% |
| 0.83% | 50% | 63% |
| 2.5%, which is odds of 0.04 | 71% | 81% |
| 7.5% | 89% | 96% |

The new weights doubt a ship that moves through an anchorage more. In one layout of `CensusTest`, which they were not fitted to, it is live for 98 s of 120,
where it had been over 105.

## The batches

The first, with the old weights, was those 84 storms. None had a spell over 10 s; the longest was 9 s. One of the 96 small runs had one of 13 s, in a convoy.

The last was on c95d7b9, with the new weights: 300 storms offline and 20 on clusters. The figures are in [those of 0.5.0](figures-of-0.5.0.md#quality). The target of no long
spell was **missed**: 4 of 300 offline, against 8 of 154 with 0.4.0, and none of 20 on clusters. None of 84 and 4 of 300 are too few to say whether the new weights helped in the loop.
Nothing was tuned afterwards.

## The four long spells

Each was replayed on c95d7b9, with a log of its tracks' reports, their true sources, and every review. All four came back as in the batch.

**400191, 15 s from second 68: a bug, fixed in 5b80929.** At the cold start, an aircraft's id went back to its fixes, and the track that lost it settled on a ship.
`Changes.disown` had left it the aircraft's kind and height of 2,093 m. At second 65 a drone's camera reported a vessel there, which started a second track.
The two were 35 m apart and no scan saw both, but an aircraft and a vessel are never rivals, so neither the merge nor the odds weighed the pair.
With the fix, that seed's longest spell is 5 s. The batch was not run again.

**400261, 11 s from 51: a wild fix, and then clutter.** One wild fix, heard by four receivers at second 30, started a hidden track 3.3 km off. Four false plots of one radar
in 20 s made it live, and two more kept it so. It had no neighbour to be doubted against, and its namesake counted as a second transponder. A track with one fix keeps its name until it has
a plot 27 s newer than that fix, so it ended only at second 62. Each rule did as designed. Such a track is now unconfirmed ([tracker-upkeep.md](tracker-upkeep.md)).

**400032, 11 s from 62: the track of a ship that had gone.** The ship left the simulation at second 59, in an anchorage with neighbours 45 m off. Its track took their stray
plots until second 66. Both it and its neighbour were moored, which bars a merge, and its odds stayed under 0.04 until second 70. It was demoted at 72.

**400293, 12 s from 55: the same, but not moored.** The ship left at second 46. With two or three radars still reporting, its track lived for 20 s on plots of at least six neighbours.
Scans saw it together with the nearest track two times in three or more, which is how two ships look. Its odds stayed under 0.04 until second 65, and it was demoted at 66.

**A wrong guess.** From the scorer's descriptions I took 400261 for the bug, and coasting for the cause of 400032 and 400191. Those two coasted only in the later part of their spells.

On seeds 21 to 24, every scenario of `ScenariosTest` kept the promise. `convoys` on seed 23 was under its floors, with 98.8% on the screen and 92.7% live; the test plays 21 and 22.
