# Heavy clutter and badly aligned radars

**The problem.** After [the census](census.md), 480 full-size storms offline still had 27 *long spells*, in which an object is shown twice
for over 10 s. At one in a million objects, no remedy can be measured. About a quarter of them had one look: as a storm ended, a ship's track
took a false plot, seemed to turn hard, and lived on more of them. So we raised the clutter to make that common, and then raised each other
quirk of the sensors in turn. *Cost* is as in [doubles](doubles.md).

Shuffled scans, wrong clocks, unstated errors, late reports, shared identities and wild fixes gave no long spell in 14 runs each. Clutter and
bias did, and far more often than the tail that we had been chasing. The suite's scenarios stop at 10% and a quarter of a degree.

## Clutter

| what the traces showed | remedy |
| --- | --- |
| The count of false plots faded while a radar was silent, so it was lowest when the gates were widest | It fades by the time that the sensor has reported |
| A new sensor's count was divided by the full 20 s of memory | It is divided by the time counted so far |
| A far plot moved all the filter's models, and the next true plot then started a new track | The steady model keeps the old course, weighted by the density of clutter |
| A track that had leapt kept its full score, and could not be merged with its successor since it had not been silent | `Leap` |

| 11,000 objects at sea, clutter up to 25%, a storm; 192 runs, from second 20 | long spells | over 7 s | cost | id switches an hour |
| --- | --- | --- | --- | --- |
| 0.3.0 | 9 | 34 | 10.1 | 0.79 |
| All four | 3 | 15 | 5.6 | 0.70 |
| Without the steady model's part | 2 | 17 | 6.1 | 0.74 |
| Without `Leap` | 4 | 21 | 7.8 | 0.71 |
| With manoeuvres sized by the track's usual speed, not its present one (dropped) | 3 | 15 | 5.3 | 0.69 |
| ... and larger in company (dropped) | 3 | 16 | 5.7 | 0.73 |

The second remedy alone took a cold start in clutter of up to 40% from a cost of 38 to 17, in 56 runs. I had expected most from the manoeuvres,
since the losing track in a close pass is usually far too slow. They were not worth their state. With ordinary clutter `Leap` shows no gain.

The first remedy had a fault that only rereading found. A tile that came with a moved cell kept the clock of a sensor record that had been discarded,
so its count could only grow. No run was long enough after a move to show it.

## Bias

Radars were up to 50 m and half a degree off, over 6,000 objects, in three trackers. Most long spells came in the first 15 s, before
a radar's site is known. The worst runs had another cause. One tracker saw only the rim of a radar's cover, settled on 0.1 degrees, and stayed
there, while its neighbour had the true -0.47 from five times the plots.

| 64 runs each, the same seeds | long spells a run | cost |
| --- | --- | --- |
| 0.3.0 | 0.59 | 115 |
| Neighbours exchange their radars' biases | 0.25 | 85 |
| A new sensor's errors taken to be wider | 0.41 | 63 |
| Both | 0.06 | 34 |
| Both, widening only across the beam (3cb0eb9) | 0.08 | 40 |

Widening is a real trade-off, and it lost. In an anchorage it left 0.89 ships of 200 without one track after 30 s, or 0.74 if only across the beam,
against 0.58. It also cost a crowd that has just appeared a point of completeness, and existing tests failed on both. A crowded harbor is
the daily case, and a radar half a degree off is a fault to be put right.

Wider priors on the biases made one run of 22 far worse. Letting a bias move faster while its residuals lean one way looked good on 22 seeds,
and did nothing on 64 new ones.

**One remedy had fed the other fault.** On 144 fresh seeds, that build was worse than 0.3.0 under bias: 185 long spells against 106. A biased
radar's plots are strays at first. The quicker count took them for clutter, which narrowed the gates, so the bias was never learnt. I had checked
each remedy only against its own fault, and the 64 seeds above had been kind. The quick count now only weighs evidence, and does not decide who gets a plot.

| as kept (bdc7c9c), on seeds from 62000, against 0.3.0 | runs | long spells | runs with one | cost |
| --- | --- | --- | --- | --- |
| Bias up to half a degree | 200 | 122 against 234 | 26 against 41 | 100 against 149 |
| Clutter up to 40% | 96 | 0 against 9 | 0 against 8 | 16 against 39 |

## At full size

| offline, six trackers, a storm | runs | long spells | cost | harbor, % | blinks an hour |
| --- | --- | --- | --- | --- | --- |
| 0.3.0, seeds from 40000 | 480 | 27 | 22.1 | 98.92 | 1.77 |
| The clutter remedies and wider errors, nearly the same seeds | 519 | 21 | 20.6 | 98.92 | 1.76 |
| 3cb0eb9, seeds from 41000 | 292 | 18 | 22.6 | 98.92 | 1.78 |
| 51725d4, seeds from 42000 | 392 | 10 | 19.4 | 98.97 | 1.71 |
| As kept, seeds from 43000 | 136 | 0 | 18.4 | 98.85 | 1.81 |

These builds differ little with ordinary sensors, so the last rows are partly luck. Together the four have 0.037 a run, against 0.056.
On running clusters that were short of CPU, no gain showed: 7 storms of 56 had a long spell, with either version.

What is left does not look like a bug. In the anchorage traces, a departed ship's track had the figures of its real neighbours for the whole
spell. At sea, many spells have two tracks for two ships, which have swapped or coast on with no radar at all. Hiding costs about 1,100 blinks
a run already, and nine in ten of those tracks were on a real object.
