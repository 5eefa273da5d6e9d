# Flights with no name

**The problem.** An aircraft at 100 to 280 m/s, under one to three radars that scan in 4 to 12 s with errors of hundreds of metres, was often not live, or was live twice.
The search for flights took one radar's plots at a time and assumed a ship's errors. So each radar started its own track, and a gate made for ships then lost the plots of the others.

`harbor-watch skies` tests this kind. It is apart from the [small worlds](small-worlds.md), so that their seeds keep their traffic. An aircraft should be live from its fifth plot.

## The options

| option | why, or why not |
| --- | --- |
| Wider gates for a new track | A ship's first plot would reach kilometres, and take its neighbours' plots. |
| Keep a search for each radar, and merge afterwards | That is where the doubles came from. Two vague tracks are slow to prove that they are one. |
| Runs of strays from all sensors, scored against chance | Chosen (`Runs`). A stray is a plot that no settled track took. A run's score is the log odds against its strays lining up by chance, on the same scale as a ship's. |

## Steps

On 100 skies from seed 1, with 4,963 aircraft. The rules were tuned on these. "Over a coast" has the same aircraft above ships and sea clutter.

| step | live, % | over a coast, % |
| --- | --- | --- |
| 0.9.0 | 93.1 | 43 |
| Runs across sensors | 96.9 | 51 |
| A flight's gate ends where chance explains a plot as well | 97.7 | 58 |
| A sensor that has never seen a flight needs a better fit to feed it | 97.7 | 70 |
| Flights that fly apart are two, and a flight outlasts two missed scans | 98.8 | 80 |
| A flight does not take the plots of the ships below it | 98.8 | 85 |

Long live doubles fell from 14 to none. The last few went when flights stopped using `Recovery`, which had given a lost track the plots of one that a run had just begun.

## What went wrong on the way

- A stricter margin for a new sensor left its plots as strays, which began a second track: 13 doubles.
- At a cold start, the first plots of several ships lined up as a flight. Now one sensor must have seen a run twice, few of its plots may be a ship's, and it must foretell one plot.
- Counting ships' first plots as clutter nearly doubled the time for which the harbor's aircraft were not live.

## What is left

Over a dense coast the aim of 95% is missed. The strays of flights that are not yet proven count as clutter, which raises the bar for all of them.

Ships and flights share the scale of the score, but not every rule. `Foresight` is still needed, because no missed look is charged while scans are skipped.

## On new seeds

From seed 700001, which nothing was tuned on.

| | 0.9.0 | 0.10.0 |
| --- | --- | --- |
| 4,959 aircraft: live from the fifth plot, % | 92.5 | 98.6 |
| Live twice for over 10 s; with unconfirmed tracks | 14; 122 | 0; 9 |
| Live tracks that follow none, % | 1.56 | 0.10 |
| 250 aircraft over a coast: live, % | 45.7 | **82.3** |
| Real radar: on the screen; live, % | 90.7; 87.3 | **90.4; 86.9** |
| Real radar: seconds with a boat shown twice; long doubles | 18; 1 | **39**; 1 |

The real radar got slightly worse, by six live seconds in 1,340. `Pasts` accounts for two of those and six of the doubled seconds. Taking the lower suspicion at a merge accounts for eight doubled
seconds, but without it ships lose their names after an outage (`IdentityTest`). The rest came with the new search, and was not traced. It also found three false flights there, until it allowed for only six of an object's own strays.
