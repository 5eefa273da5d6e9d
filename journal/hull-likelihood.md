# One likelihood for a hull's ends

## The problem

Half of the long doubles on `real-coast`, with unconfirmed tracks counted in, were hulls of over 100 m. Traces of each report and its track showed one story. A scan gave a plot at each end, and the rules for
fusing them asked for more than rough plots could show. One end drew the track off, and the other began a second. Both then had false velocities, so every later rule that compared their filters saw two ships.

## The design

| class | job |
| --- | --- |
| `Keel`, `Ends` | The density of two plots as one hull's ends, from its heading or course, its stated size, and the ends that scans have shown. `Ends` also keeps the odds that they are two boats. |
| `Straddles` | Fuses two plots of a scan if that is likelier than what the assignment made of them. |
| `Looks`, `Pool` | Each track's last 24 plots, and those of a few tracks put back into their scans. |
| `Account`, `Trial` | Follow those scans afresh, as one ship's and as two ships'. Two ships may have swapped plots, or given one between them. |
| `Claim` | The odds that a hull is a named ship's, against that ship being unseen or being a neighbour. |
| `Twins` | Merges if one ship is much the likelier. The survivor goes on from the account, not from either false filter. |

It deletes `Turns`, the old `Ends` and the old tests in `Straddles`.

## Steps

The hull-heavy sea is `open-sea` with real effects and every second ship in a lane over 100 m long, which takes a changed simulator: 3,000 objects, seeds 1 to 4. `convoys` has seeds 1 to 8. The worlds are the 1,174
among the first 2,000 that have a ship, without `wrong-merge`. All were tuned on. Each step is added to the last.

| step | long hulls on the screen twice for over 10 s | `convoys` on the screen, % | worlds with a craft absent; live twice |
| --- | --- | --- | --- |
| Before | 118 | 99.92 | 35; 19 |
| The likelihood and the trial, as first written | 19 in eight runs, for 212 | 96.56 in 16 runs | 66; 15 |
| Doubt by a model of each sensor's resolution, and two ships may swap plots | 16 | 98.14 | 56; 15 |
| Doubt by the rate of splits alone | 21 | 99.80 | 43; 16 |
| Less room for a long hull in company, and for a young track | 29 | 99.93 | |
| Third tracks' plots count, and a hull pays for its length once | 21 | 99.92 | 47; 17 |
| The old guards on names, and rests between trials | 23 | 99.92 | 43; 16 |

## What failed

- **A learnt length confirms itself.** Two ships 60 m apart in a convoy became one hull, and each later pair of plots proved that again. Rough radars do put plots between them, so a plot amidships says little below 80 m. Only the share of
  scans that split tells the two cases apart. A model of resolution did worse than that plain count.
- **More clutter presumed everywhere** also saved the convoys (99.96%), but gave back a third of the gain: 52 doubles.
- **Deleting `Echoes.standsFor`, and hidden parts within a shard.** The hull-heavy sea did not mind (26 for 19), but worlds with a craft live twice rose from 15 to 30, nearly all named ships. They stay.
- **Lone plots of clutter as possible ends.** On real radar they made hulls of scans that had mostly missed them, and added a long double. A hull must now be seen in half of the scans.
- **A looser rule for a hull that shows one end at a time** merged tracks on real radar, and cost 0.4 points on the screen.
- **Judging every pair in a harbor** tripled the tracker's time there, and joined neighbours. Crowds are left to the census.

## On seeds that were not tuned on

Each cell is before, then after. Counts are summed over the runs. The full coast is beside 0.10.0, so it has this release's other changes too. The rest are beside the tracker just before this change.

| | live twice for over 10 s | with unconfirmed | of those, long hulls | live, % | id switches an hour | wrong names, % |
| --- | --- | --- | --- | --- | --- | --- |
| `real-coast`, 60,000, seeds 101 and 102 | 0, **1** | 202, 150 | 90, 32 | 99.34, 99.37 | 0.31, 0.25 | 0.030, 0.027 |
| The hull-heavy sea, 7001 to 7003 | 0, 0 | 126, 36 | 118, 29 | 99.47, 99.70 | 0.87, 0.34 | 0.052, 0.032 |
| `harbor`, 7001 to 7003 | 1, 0 | 11, 5 | | 99.22, 99.21 | 0.54, **0.55** | 0.015, 0.011 |
| `convoys`, 7001 to 7009 | 0, 0 | 13, 11 | | 99.51, 99.50 | 0.74, 0.66 | 0.001, 0.002 |

| real radar, which was tuned on | live, % | on the screen, % | seconds shown twice | long doubles |
| --- | --- | --- | --- | --- |
| 0.9.0 | 87.3 | 90.7 | 18 | 1 |
| 0.10.0 | 86.9 | 90.4 | 39 | 1 |
| The new `Straddles` alone | 87.9 | 91.5 | 31 | 1 |
| With `Twins` | 87.3 | 91.4 | **31** | 1 |

## What it costs

- Boats in company were at first hidden more often: in 43 worlds for 35. Plots under 48 m apart are no longer fused, and a craft is now absent in 30 worlds, for 34 just before.
- On the seeds that were tuned on, wrong names rose: from 0.088 to 0.137% on the hull-heavy sea, and from 0.022 to 0.029% in `harbor`. In one run of `outage` they rose from 0.04 to 0.08%. None was traced.
- The tracker grew by some 1,100 lines, and a track by 800 bytes. `Twins` took a fifth of the tracker's time. [Both were then cut](cost-of-judging.md).

## At full size, afterwards

With [the fixes for long doubles](bugs/f3-long-doubles-by-cause.md), [the deletions](idle-rules.md) and [fewer trials](cost-of-judging.md). Each is one run of 60,000 objects on a new seed.

| | live twice for over 10 s | with unconfirmed | of those, wild fixes; long hulls | live, % | id switches an hour |
| --- | --- | --- | --- | --- | --- |
| `real-coast`, 4101 | 0 | 49 | 9; 7 | 99.61 | 0.20 |
| `real-coast`, 4102 | 0, and one of just 10 s | 43 | 5; 11 | 99.75 | 0.13 |
| `tessaly-storm`, 4101 | 0 | 27 | 8; 0 | 99.40 | 0.25 |

A third of the first run's were ships of 50 to 90 m at anchor, whose first fix lay 25 to 40 m from their echo. Six ships within 200 m forbid the merge, and elsewhere it waits for twelve scans. In [a patch](hull-likelihood.at-anchor.patch), a crowd forbids only an echo over 45 m off, and eight scans will do if none saw both. It passes the tracker's tests, and still needs a full run of the seeded cluster simulations.
In two runs of 12,000 objects, which were tuned on, the first change cut such spells from 33 to 31 and their seconds from 765 to 625. The second cut them to 26 and 563. Wrong names and id switches stayed the same.

## Doubts that lapsed, and doubts that never did

Traces of the worlds' long doubles showed two gaps. A ship at rest was known to be apart from any neighbour of 20 s, also from the track on her own end that had been in doubt all along. And a young nameless hull that had shown its middle once was not yet doubted.

Paying for the cures turned up the opposite fault. A real boat 90 m ahead of a named ship was live for only 8% of the time, since each scan that missed one of the two passed for a hull's middle. Where plots are sharp enough to tell, that doubt now ends once the odds are well against a hull. The boat is then live for over 70%.
The same limit for nameless pairs showed boats twice on real radar for 68 s, and not 55, so it is only for named ships.

| each added to the last, in 6,000 worlds that were tuned on | worlds with a craft live twice | live, % | kept |
| --- | --- | --- | --- |
| Before | 35 | 97.65 | |
| Age does not prove a doubted end to be a boat | 30 | 97.64 | Yes |
| One plot amidships doubts ends that lie well apart | 28 | 97.63 | No: real radar lost 0.2 points of live time |
| A lone new pair is doubted for eight scans, and a doubt outlasts a stray plot | 25 | 97.62 | The second, for named ships. The first failed `MisalignedRadarTest`. |
| A lasting doubt holds for four scans | 22 | 97.59 | No: it demotes real boats |

In 6,000 new worlds, together with [the changes for fixes](next-fix.md), those with a craft live twice fell from 24 to 18, and all broken ones from 281 to 268. The live share went from 97.57 to 97.58%.
