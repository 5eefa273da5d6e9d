# Which rules against doubles are idle

## The problem

The tracker has nearly twice the lines that it should, and most of the excess is rules that merge, hide or doubt tracks. With [one likelihood for a hull's ends](hull-likelihood.md), many of them seemed to have lost their work. That guess was mostly wrong.

## The method

Each of 24 rules was switched off by itself. It was then judged by 14 classes of tests, 352 small worlds, three runs of a sea where every second ship is long, one each of `convoys`, `harbor` and `real-coast` with 600 to 1,500 objects, and real radar.
Runs that small show only large effects. What looked idle was tried again on 1,174 worlds.

| rule | without it | |
| --- | --- | --- |
| A nameless ship has hidden parts | Real radar is live 1.6 points more. One more world has a double. | Deleted |
| A count of scans that seem split doubts a neighbour | `convoys` is live 0.49 points more, `harbor` 0.38 and real radar 1.5. With the rule above, five more of 1,174 worlds have a double. | Deleted. In clear water the trial now doubts a hull whose middle two scans in five show. |
| A part is compared with likelier ones every 3 s | Nothing changes. | Deleted |
| `Twins.wereResolved` | Nothing changed in the small set. In the large one, three boats in company were merged. | Kept |
| `Echoes.swingsWith`, `Successions.isItsOwnBetterHeir`, `Lifecycle.mayBeMixedUp` | Nothing changes, but the set lacks their cases: a first fix at anchor, a leap under one radar, and lost scans. | Kept |
| `Echoes.standsFor`, `Twins.glints`, `CrossedPairs`, `Hull.noteTurn`, `Antennas.reachesTheAntenna`, merging unconfirmed tracks | A test of behaviour fails. | Kept |
| `Duplicates.liesInTheWayOf`, `Sightings.mayBeFixesOf`, `Parts.mergesAsEcho`, `Echoes.isBesideAnEcho`, `Pasts.isBystander` | Id switches rise by 0.07 to 0.33 an hour in some scenario, and wrong names with them. | Kept |
| `Echoes.mayBeAnEnd`, `Parts.support`, `Trial.shared`, `Sightings.hasNeighbourWithin` | Small changes, both ways. | Kept |

So deleting idle rules will not make the tracker much smaller. One judge in place of them all was not built. The trial cannot be that judge as it stands: it costs [too much](cost-of-judging.md) to try every close pair, and has no plots of a neighbour shard's tracks.

The deletions left 7 of 1,174 worlds with a double, as before. They cost the scenario `edges` 0.12 points of live time, where two boats 60 m apart are now doubted.

## Real radar is too small to judge by one run

One early decision in scene 6 moves the seconds shown twice from 31 to 51. So each recording was also played with a random 2% of its plots left out, 23 ways. The table has the mean of all 24 runs.

| | live, % | on the screen, % | seconds shown twice (range) | long doubles | the recordings as they are |
| --- | --- | --- | --- | --- | --- |
| 0.9.0 | 85.9 | 89.8 | 26 (14 to 43) | 0.6 | 87.3%, 18 s |
| 0.10.0 | 86.3 | 90.0 | 36 (21 to 60) | 0.9 | 86.9%, 39 s |
| With the likelihood | 87.0 | 91.1 | 42 (25 to 59) | 1.4 | 87.3%, 31 s |
| With these deletions | 87.9 | 91.4 | 36 (24 to 47) | 0.8 | 87.6%, 43 s |
| With fewer trials | 88.3 | 91.3 | 36 (28 to 46) | 0.9 | 88.2%, 43 s |

The regression since 0.9.0 is real, but half of what one run said. Most of those seconds are one wake, which gives steady plots for half a minute, 30 m from a boat.

Sixty-four constants of `Sightings`, `Suspicion`, `Successions`, `Pair` and `Score` were each scaled by 0.6 and by 1.6. None gained over 0.9 points of live time. Merging touching tracks however often scans see both cut the doubled seconds to 25, for 0.6 points.
None was kept, since each also decides crowds and storms, and six scenes are easily overfitted. A target of 92% looks out of reach by rules: in about a third of the seconds that are not live, the boat has had three plots or fewer.
