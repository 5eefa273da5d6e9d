# What each of the tracker's rules buys

**The problem.** The tracker had 744 constants, each added for some input, and cost nine times a bare tracker. Nobody knew which rules still paid.

**The method.** In a scratch copy of 8cc7c8b, a script made one method return at once, or set one constant to nothing. Each of 85 such switches was played through the same inputs:

- 2,000 [small worlds](small-worlds.md), of which 270 broke with every rule on;
- four runs of `tessaly-storm` with 15,000 objects (99.24% live, no spell over 5 s), and three of `real-coast` with 10,000 (99.66% on the screen, 9 spells over 5 s);
- the six scenes of real radar (88.6% live), and one run each of twelve scenarios for special faults.

The time is the method's share of a profile of the tracker in a storm of 40,000 objects, with all that it calls. A dash is under 0.1%.
A run is chaotic: almost any switch moves broken worlds by up to 5, spells by 2, and the real radar by half a point, and its seconds shown twice by 30.

## Rules that pay

Each figure is the change **without** the rule.

| rule | time, % | broken worlds | storm: live, points; spells over 5 s | real coast: spells over 5 s | real radar: live | elsewhere |
| --- | --- | --- | --- | --- | --- | --- |
| Runs of strays start tracks (`Births.findsRun`) | 2.9 | +283 | | | | Aircraft on the real coast: -40 points |
| `Steadiness` | - | +253 | | | | |
| `LastWord` | 0.1 | +251 | | | | |
| `Parts` | 1.6 | +160 | | +84 | | 44 more long doubles. But it took 0.3 points off the screen. |
| Nearly proven tracks are shown (`isProbablyReal`) | - | +85 | | | | Objects leave the screen five times as often |
| `Suspicion` | 1.1 | +66 | +0.58; +25 | +72 | +1.0 | |
| `StatedVelocity` | 0.2 | +62 | | | | |
| `Recovery` | 1.1 | +34 | | | | |
| A doubtful track pays more for a plot (`Score.doubt`) | 0.1 | +34 | -0.17; 0 | | -2.4 | |
| Plots of unshown tracks stay strays (`noteUnshown`) | 0.5 | +30 | | | | |
| `Relays` | 0.1 | +27 | | | | 408 long doubles in `delayed-relays` |
| What a scan would lose without a track (`weighTracks`) | not apart | +16 | +0.37; +28 | +20 | | |
| A contested plot moves a track less | - | +13 | | | -0.9 | `one-radar`: -2.5 points |
| A scan counts against a track that lost its plot (`recordCover`) | 0.2 | +11 | | | | A third more unconfirmed doubles |
| Clocks are anchored to their median | 0.1 | +9 | | | | RMS error +0.4 m |
| `WildFixes.mayExplain` | 0.1 | +8 | 0; +16 | +5 | | Seven long doubles in four storms |
| Misses between two hits count | 0.5 | | | | -1.1 | |
| `Misfit` | 0.5 | | | | -1.0 | `one-radar`: -1.6 points |
| A newcomer does as its neighbours do (`Births.stillness`) | - | | | | | `one-radar`: -2.2 points |
| A flying candidate (`proposeFastObject`) | 0.4 | | | | | Aircraft: -5 and -11 points |
| `Pace.shortfall` | 0.1 | | | +6 | | |
| The census | 5.1 | | -0.17; 0 | | | `harbor`: -0.6 points live |
| `BiasJump` | 1.2 | | | | | `knocked-radar`: -0.9 points |
| The rules for an outage, and `Tracing` | 0.1 | | | | | 31 more spells over 5 s in `outage` |
| A namesake is answered across an edge | - | | | | | Twice as many unconfirmed doubles |
| A forwarded plot is trusted | - | | | | | `edges`: -1 point |
| A fix supports and pins its track | - | | | | | Twice as many brief doubles on the real coast |
| Contradicting fixes are two ships | - | | | | | Four tracks change ships in `false-identities` |

**No rule is dear.** Together they take about 17% of the time. The rest is the search of the index, fetching tracks, the filters, reviews and ghosts. The census buys least for its time.

## Rules that seemed to buy nothing

For 47 switches with no effect beyond the noise, or a small one, we ran the tracker's unit tests. Those that passed were switched off in three groups, each for 24 full storms and six full real coasts.
Eleven of them or their groups were then tried on twelve seeds of nine small scenarios, among them convoys and one radar in rain.

| outcome | rules |
| --- | --- |
| Deleted | Hiding a young track that was never tested against its neighbour; hiding a starved track; doubting a lean flight; sparing a lagging track when learning scatter; ending a relay's earlier shadows; doubting a coarse track beside a sharp one; charging a track for weaving through an anchorage; giving older tracks first call in rain |
| Kept: only the small scenarios show the gain | A still track in a convoy's way (without it, 4.5 id switches an hour for 3.3). Revoking tracks that rain confirmed (8.1% spurious for 6.7). |
| Kept: only the group shows it | `Swaps` (names on the wrong ship, 0.14% for 0.10). `Successions` (a tenth more second tracks in small worlds). |
| Kept: a unit test fails without it | Three other rules for rain; refiltering and joining trails; a wake as a relay's mark; `isPastFinding`; `isOutrun`; two rules on wild fixes; the margins for crowds and merged plots; `nearM`, `mayBeFixesOf` and `hasNeighbourWithin` |
| Kept, though nothing that we ran shows a gain | They guard what these inputs lack, or do not score: reports from the future, sensors that scan many times a second, a takeover near an edge, and a ship's id after a long silence. `Leap` has an [earlier measurement](rough-sensors.md) in heavy clutter. |

**Our wrong guess** was that the rules were much of the cost, and that most could go. They are cheap, and most of those that a storm does not need are needed by something rarer.
A rule that prevents one long double in a hundred storms is below what 24 storms can show, so a deleted rule may have bought that much.
