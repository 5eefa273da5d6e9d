# Upkeep by events, and which rules pay

**The problem.** Reviews, ghosts, showing and the census took 46% of a new coast's time in the tracker, and 35% of a calm one's. The aims were that a settled track
cost nearly nothing, and that the rules lose 1,500 lines. **Both were missed.** A new coast takes about a sixth less, a calm one the same, and 145 lines went.

## What a cluster shows, and a benchmark does not

A profile of six nodes with 240,000 objects had two costs that `tracker.SideBySide` hardly has.

- **Edges took 9 to 12% of the trackers' time while cells were balanced**, and 2 to 3% otherwise. Each move, anywhere, emptied every tracker's cache of edges and woke all its tracks.
  `Territory.takeMoved` now says where owners have changed.
- **Ghosts took 30% for some seconds of the cold start.** A hidden track with a new name was sent whole to every shard within 8 km, at each of its plots, and a short budget keeps tracks hidden.
  Now those shards are asked for the name, at each fix, and answer only if they have it.

## What changed

The counts are for 20,000 objects in six trackers, and are exact.

| change | counted | before | after |
| --- | --- | --- | --- |
| A new name is asked for | Ghosts sent afar in the first 10 s | 38,000 | under 3,000 |
| A new coast's track is tried as a hull's end only when it is about to be shown | Its surveys for that | 61,000 | 18,000 |
| Nor is one that *thrives*: several sensors see it in nearly every scan. Its double would be missed, and look for it. | The same | 18,000 | 10,000 |
| The search that admits such a track serves as its first, and it makes no other while it thrives | Searches by young tracks | 39,000 | 11,000 |
| A track at ease that scans see searches every two minutes, unless it is in an anchorage | Its searches, seconds 10 to 40 | 35,000 | 16,000 |
| It rests beside an edge too, until its course leads across, or a ghost that is not at ease comes near | Its ghosts, in that time | 32,000 | 16,000 |
| A stray is first reviewed after 4 s, for 2.5 | Its reviews, in that time | 63,000 | 35,000 |
| A trail waits for its lull in a queue, and does not wake its track each second | Not counted. Tracks at ease had 96,000 reviews in a flush. | | |

Times are against 0.13.0, with five builds taking each step in turn on one core of a busy machine. The fourth column also has that day's work on the reports' own path and on outages.

| | before | the first changes | with other work | with thriving, the queue and the deletions |
| --- | --- | --- | --- | --- |
| A new coast | 0.81 | 0.74 | 0.68 | 0.67 |
| Calm | 0.90 | 0.87 | 0.87 | 0.91 |
| A flush | 0.77 | 0.76 | 0.75 | 0.77 |

In three more runs the last build took 0.84 to 0.93 of the one before on a new coast, and **1.02 to 1.04 when calm**. It gave back some rest in crowds, and searches are no longer made 32 at a time.
Putting that batch back gave 0.94 to 1.02, which does not pay for its 65 lines.

## What failed

| idea | result |
| --- | --- |
| Reviewing a new coast's hidden tracks every 2 s | With misaligned radars, brief doubles rose by a third. Misses are charged in reviews, so the false tracks were shown before theirs were. |
| Announcing a hidden track beside an edge only at its reviews | One run of `edges` lost 0.3 points on the screen. |
| Ghosts of still ships every 16 s | A lost ghost then leaves a double for as long. |
| No routine search in an anchorage, and rests as long as a track's age in a crowd | In a dense harbor, blinks rose by a fifth and wrong names by a tenth. |
| Rarer searches of moored tracks whose last found nothing | It hardly ever applied. |

## What the rules cost

Shares of the tracker's time, in %, with all that each calls, after the first changes.

| | new coast | calm | silence |
| --- | --- | --- | --- |
| `Twins` | 8.9 | 3.6 | 2.8 |
| `Ghosts` | 6.3 | 5.8 | 7.8 |
| `Census` | 2.6 | 8.4 | 4.6 |
| `Runs` | 2.5 | 3.9 | 2.4 |
| `Sightings` | 2.9 | 0.9 | 1.1 |
| `Parts` | 2.1 | 0.9 | 1.8 |
| `Borders` | 1.9 | 1.4 | 2.2 |
| `Suspicion` | 1.8 | 1.2 | 1.2 |
| `Distinctness` | 1.3 | 1.1 | 1.9 |
| `Encounters`, `Partings`, `Rivalry`, `Swaps`, `Anchors`, `Successions`, `Pasts`, `Forerunners` and `CrossedPairs` together | 1.3 | 1.4 | 2.4 |

So the rare rules, which are most of the lines, cost 1 to 2%. Deleting them could not make the tracker fast.

## What the rules buy

A rewriter of class files gave 287 methods a switch that makes each return its usual answer. One pass noted which of 1,121 tests gave each another answer, and those were run with it off, for up to 3 s.
**A test failed for 180.** Most of the rest were played through the small worlds in which they hold, 80 to 120 of 1,200 to 1,500. The 29 that seemed idlest were then switched off together, under all of the tracker's tests.
The 24 that passed were tried on 31 scenes of known faults, 12 scenarios and 1,500 other worlds.

| rule | worlds: it holds; they change | without it | |
| --- | --- | --- | --- |
| `Parts.support`: a hidden part carries its whole | 92; 10 | Nothing. A ship now takes her echo's plots. | Deleted |
| `Parts.mergesAsEcho`, `mayHaveAnotherEcho` | 8; 3 | Nothing. `Twins` weighs the name and the echo. | Deleted |
| `Identities.isDisplacedBy` | 56; 0 | Six harbors were the same to the last digit. | Deleted |
| `Identities.outrunsItsShip` | 5; 4 | Nothing | Deleted |
| `Pair.overflies` | 73; 0 | Nothing. `flyApart` says it too. | Deleted |
| `Sightings.areOneAircraft`, `wereLongNeighbours` | 1; 0 | Nothing. `Aliases` and `Encounters` came later. | Deleted |
| `EchoSearch.shareOneEcho`, `Partners.isAnothers`, `Rivalry.isStationBeside` | 39; 0 | Nothing | Deleted |
| `Anchors`, `Passages`, `Pasts.isBystander`, `BerthAssigner.wasCarriedOff`, `Duplicates.mayBeOneShip` | | A slower test fails. | Kept |
| `Duplicates.liesInTheWayOf` | 10; 5 | In the group, `convoys` had twice the id switches. | Kept |
| `Swaps.leftAtItsBerth` | | In the group, `harbor` had 0.23% of names wrong, for 0.04. | Kept |
| `Sightings.hasNeighbourWithin`, `Identities.liesBeside` | 197; 10 | One or both: in the group, `harbor` lost 0.09 points live. | Kept |
| `Sightings.haveKeptCompany` | | Five of 1,500 worlds break. | Kept |
| `Identities.isRounded`, `Successions.isItsOwnBetterHeir`, `TwinSearch.seemTwo` | 324; 26 | Three break for each. | Kept |
| `Duplicates.joinsNamesakesWay`, `Partings.isStillBelied`, `WildFixes.mayBeTwoInARow` | 295; 15 | One or two break for each. | Kept |
| `Echoes.swingsWith`, `Encounters.haveClosed` | 27; 2 | Nothing that was run, but their scenes are common at sea and rare in the worlds. | Kept |

**Eighty worlds mislead.** Six rules broke none of the worlds first played, and 14 of the next 1,500 between them. The 24 together broke a seventh more of the worlds with false fixes.

No two of the classes that ask "one object or two" were united. For each of `Twins`, `Parts`, `Sightings`, `Successions` and `Distinctness`, a test fails without it that the other four do not save.
This is the fourth such search, after [these](tracker-rules.md), [these](idle-rules.md) and [these](identity-ablation.md), and the rules are as lean as deleting them one at a time can make them.

## The picture

Against the build before, on new seeds, with that day's other work in it. A star marks two standard errors or more.

| | runs | brief doubles | on the screen, % | live, % | blinks an hour |
| --- | --- | --- | --- | --- | --- |
| `real-coast`, 3,000 objects | 8 | 8.6, 10.0 | 99.81, 99.82 | 99.34, 99.35 | 0.43, **0.47\*** |
| `tessaly-storm`, 3,000 | 6 | 7.0, 7.3 | 99.39, **99.37\*** | 97.79, 97.88\* | 0.62, 0.64 |
| `harbor`, 1,500 | 6 | 3.5, 3.8 | 99.94, 99.93 | 99.22, 99.33\* | 0.48, 0.49 |
| `convoys` | 6 | 9.5, 10.0 | 99.93, 99.92 | 99.41, 99.50 | 0.30, 0.30 |
| `misaligned-radars`, 2,000, before the deletions | 24 | 137, 138 | | | |

No double lasted 10 s in the first four. Of 1,500 worlds, 108 broke before and 106 after. Twenty-six skies were alike. Brief doubles are a little up in every row, so they have probably risen by about 5%.

## What is left

The census is the dearest part of a calm coast's upkeep. It weighs every kept scan in each round, and probes every gap. Probing only where plots are left over was not tried.
