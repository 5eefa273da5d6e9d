# Ids through an outage

**The problem.** After a minute with no tracker, no nameless ship in busy water kept her id: 0 of 995 steady ones in three runs of `tessaly`. Her trail and her notes stayed on an ended track.
That was on purpose. A track was found again by its first plot, and [68 of 4,545 ids had gone to another ship](bugs/b10-name-passes-between-ships.md). One plot says only where something is, and ten ships can have come there.

**The design.** The old track takes no plot. The ship begins a new track, which after some seconds also says how she moves. `Reacquisition` then weighs all unheard ships against all new tracks at once, and
merges a pair when its odds are 200 to 1. A lone ship far from any edge still simply goes on. Where the odds are only better than even, the new track names the old one as `formerly`, and the console shows both trails and both sets of notes.

A removed boat that has turned is the pair that is left over, so the same contest replaced the muster, its roll calls between shards and the committed list of lost ships.
Sought tracks are ordinary rows, and both sides of an edge see them as ghosts. An ordinary report does nothing new. A nameless ship's tracker state has four more bytes (`MadeGood`).

## Figures of the first model

`IdScorer` counts a ship as *steady* if she is outside the harbor, makes over 2 m/s, and stays within 50 m and 1 m/s of her dead reckoning from 20 s before the outage until 30 s after it.
These are offline runs of `tessaly` with 3,000 or 4,000 objects on four trackers, down for 60 s, on seeds that were not tuned on.

| the feeds' last 30 s come | steady ships kept, % | steady ids passed | all ids passed, % |
| --- | --- | --- | --- |
| Never, in 0.13.0's way | 0 | 0 of 995 | 0 |
| Never | 87.6 | 1 of 918 | 0.09 |
| At once, before live reports | 96.9 | 4 of 2,226 | 0.13 |
| After live reports, newest first, as the Java client sends them | 92.2 | 2 of 918 | 0.15 |
| The same, on six more seeds | 95.7 | 5 of 1,799 | 0.14 |
| After live reports, oldest first | 86.3 | 5 of 918 | 0.24 |

On real processes with 10,000 objects, `faults minute-without-majority` kept 872 of 973 and passed one, in an outage of 67 s. With the oldest first it kept 857 of 972.
The aim was 95% kept and 0.1% passed, so it is [not met yet](bugs/steady-ships-lose-ids-in-an-outage.md).

## What was tried

Each row adds to the one above. They ran on the seeds that were tuned on, with no backlog, so only their order counts.

| | steady ships kept, % | of all ids passed, % |
| --- | --- | --- |
| A pair's likelihood against the sum of its rivals', with the filters' velocities | 65 | 0.07 |
| Two passes of belief propagation, and a model of one turn | 89 | 0.42 |
| Four passes instead (not kept) | 93 | 0.74 |
| No verdict on a track under 15 s old | 87 | 0.20 |
| Mean velocities along both trails | 91 | 0.21 |

- **The old velocity was the weak part.** A filter's was 0.55 m/s off on each axis, since it allows for a turn. The trail knows better, but no takeover keeps it, so the row now has the mean.
- **More passes only grow more sure.** Where two pairs can be swapped, each pass multiplies the same evidence in again.
- **Looking every second passed half as many again** as looking every third, at the same odds.
- **Elimination by the propagated odds hid a real boat** in `MusterTest`: a rival seemed explained by a track that was another's. It now goes by the raw likelihoods. It also hid one once the rivals had been given up, so it ends before they do.
- **Seeking lone ships too** gave each a second id for some seconds, for nothing.
- Asking also for odds of 30 after the first pass, which are exact for a swap, spared none of five steady ships that passed. It was not kept.
- Odds of 50 kept 98.6% with a backlog, and passed 0.26% of all ids. Odds of 1,000 kept 96.7%, and passed 0.08%.

## The second model

The first was worse in denser water than those runs showed. Its entrants were written out with their true objects, and the contest was replayed on them, which made a trial take a second.

- **The velocities' errors had long tails.** One new track in twenty was 0.8 m/s off, at six times its stated error, mostly from a start among neighbours' plots. The wide term for giving way caught those, and so also let in strangers.
  It now counts as a turn. A ship that holds her course is weighed three ways instead: by both trails, or with either filter in a trail's place.
- **A line is fitted to the whole trail**, where two waypoints were used. That made the old velocity 13% better. Three fits that discount stray waypoints cut a new track's worst errors by a tenth.
- **No id goes to a track whose filter is at odds with its trail.** In the replay that took steady ids passed from 12 to 5, for 0.9% fewer kept.
- **Nor to one that another ship fits a ninth as well**, however she is explained. That cost 0.2%.
- **Nor along a chain** of ships in company, from one with no track to a track with no ship. Ten boats abreast that each moved over by a place passed ids in 20 runs of 20, and now in none. Following one common shift along the chain failed: each ship's is 40 m off.
- **Nor after 30 s.** The score is taken then, and hid what came later: of 689 ids given in the next 30 s, 38 were wrong. They had brought steady ships to 96%.
  The time counts from when the first quarter of the new tracks began, since on cold nodes reports flowed only 10 s after the workers were back. Counting from each track's own start passed 20 ids for 13.

These are offline runs of `tessaly`. The model was tuned on 8,000 objects, partly on the seeds of that row. The seeds of the others were new. The second model had odds of 120 here, and was then made stricter.

| objects, and the feeds' last 30 s | steady kept, % | steady ids passed | all ids passed, % |
| --- | --- | --- | --- |
| 8,000, after live reports | 89.4, then 93.0 | 25, then 7 of 4,655 | 0.18, then 0.08 |
| 3,000, after live reports | 91.1, then 93.1 | 13, then 3 of 2,861 | 0.20, then 0.08 |
| 3,000, never | 90.6, then 93.1 | 2 of 2,958 in both | 0.06, then 0.08 |
| 3,000, before live reports | 97.7, then 97.8 | 5, then 2 of 2,958 | 0.14, then 0.13 |

In the replay, no setting kept 95% and passed under 0.2% of all ids. A wrong id is worse than a new one, so the odds stay high.

`faults minute-without-majority` still fails. These runs had three cores for the nodes and the checker, on a busy machine. The first model was not run beside them.

| objects | steady kept | steady passed | all passed | |
| --- | --- | --- | --- | --- |
| 10,000 | 424 of 971 | 0 | 5 of 6,042 | The picture stood for 79 s, and the 30 s counted from the workers' return. 43 objects were live twice for over 10 s, some of them in the frozen picture. |
| 3,000 | 167 of 289 | 0 | 0 of 1,817 | The picture stood for 76 s, and the 30 s counted likewise. |
| 3,000 | 257 of 291 | 0 | 2 of 1,828 | As it is now. The nodes served after 4 s, so this does not show what the new count gains. |

## Ships that can have changed places

Two boats abreast that change places give the reports of two that have held their courses, and the model chose the likelier. A wrong id is worse than a new one, so such a pair now gets new ids, with `formerly`.
These are six runs of `tessaly` with 3,000 objects, half with a backlog, and 10,741 ids.

| no id goes on if | steady kept, % | all ids passed |
| --- | --- | --- |
| As before | 95.5 | 11 |
| A consort is within 250 m | 81.8 | 7 |
| One is over 40 m abeam | 85.3 | 8 |
| One is over 100 m abeam | 88.8 | 11 |
| The odds are under 2,000, for 200 | 93.3 | 8 |
| Both can have steered to the other's place at their own speed, within 18% (kept) | 92.7 | 11 |

The last costs 0.5% with a backlog and 5% with none. It spares none of the simulator's passed ids, whose ships never change places on purpose. No row comes near zero: only keeping no id where another ship can have come does, as 0.13.0 did.

At first such ships stayed in the contest as unexplained, and an ended boat that had turned among them came back in `MusterTest`. They now count as accounted for.

## What is left

- Most ids that pass are those of ships that turned, while another came to their place. [No rule can tell](bugs/id-passes-to-neighbour-after-a-gap.md).
- The steady ships that are not kept have a close rival, as in a convoy 60 m apart, or a velocity that was over 1 m/s off.
- Ships at anchor among others still get new ids, with `formerly`.
- The model's constants were fitted to the simulator, and have met no real outage.
