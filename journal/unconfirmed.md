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

The last was on c95d7b9, with the new weights: 300 storms offline and 20 on clusters. The figures are in [the manual](../docs/tracking.md#quality). The target of no long
spell was **missed**: 4 of 300 offline, against 8 of 154 with 0.4.0, and none of 20 on clusters. None of 84 and 4 of 300 are too few to say whether the new weights helped in the loop.
Nothing was tuned afterwards. These are read from the scorer's description of each spell, and were not traced further:

| seed | spell | the second track |
| --- | --- | --- |
| 400032 | 11 s, from second 62 | In the harbor, nameless, 44 m off, with no plot for 6 s |
| 400191 | 15 s, from 68 | At sea, nameless, 51 m off, with no plot for 9 s, beside a new track on its ship |
| 400261 | 11 s, from 51 | Named, 3.3 km off and being fed. It may be a wild fix on a phantom, which would be a plain bug. |
| 400293 | 12 s, from 55 | In the harbor, 39 m off, fed mostly by a neighbour |

All four began while feeds were silent, before the flush. Two were coasting, so demoting a coasting track that has a fed one within 50 m is the next thing to try.

On seeds 21 to 24, every scenario of `ScenariosTest` kept the promise. `convoys` on seed 23 was under its floors, with 98.8% on the screen and 92.7% live; the test plays 21 and 22.
