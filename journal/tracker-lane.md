# A lane for the ordinary plot

**The problem.** The tracker took 4.5 µs a report when calm and about as much in a storm's flush, where half of the plots are late and the rate is nearly three times as high. The flush sizes a cluster.
The aim, together with cheaper upkeep, was 0.5 of the time when calm, 0.45 in a flush and 0.65 in the harbor mouth. **All three were missed.**

## The result

`tracker.SideBySide` against 0.13.0, on a new seed, with 60,000 objects in six trackers and a node's JVM options. The harbor has 5,000 objects in one tracker. The build also had the counted budget and the first cuts to a new coast's judging.

| | 0.13.0, µs a report | ratio |
| --- | --- | --- |
| Calm, seconds 10 to 40 | 4.91 | 0.87 |
| A flush | 4.19 | 0.75 |
| The silence before it; the 10 s after | 5.24; 4.44 | 0.91; 0.90 |
| The harbor mouth | 5.22 | 0.87 |

The machine was shared. With 20,000 objects, runs of nearly the same build gave 0.88 to 0.98 when calm. The trackers' heap after 40 s was 150 MB for both, with 20,000 objects, though the snapshots take about 500 bytes a track.

## The design

- **`Snapshots`.** Every 2 s the surface tracks are sorted by place into one flat array, with their velocities and variances, and the last 17 are kept. A plot looks in the one nearest its own time. So a late plot costs what a timely one does, and the trails of the tracks that lose it are never read.
- **A snapshot is an index, and not a copy.** Each track that it finds is then asked itself. Only a late plot's cost, and whether the track was ordinary, come from the snapshot. It is not saved. After a takeover, a handoff or a move of cells, plots find nothing in it and search the old index.
- **`PlainGate`.** For an ordinary track that has lately been seen, none of the gate's rules can apply, so the cost is the distance. It is taken from the track's own summary of its filter. Any other track gets the whole gate.
- **One assignment and one updater** serve both ways of finding tracks. A plot that loses all its tracks there bids again from the index, since its own may be newer than the snapshot.
- **About 95% of plots**, late or timely, never search the index. The rest are strays, the plots of young tracks, and those below a nameless flight.

## The layout: why not flat arrays

`Track` was a chain of eight classes. It is now one record of what reports touch, with parts that one stage each keeps: `Publication`, `Misfit`, `Backlog`, `Doubts`, `Custody` and `Companion`. It published the same, in 0.98 of the time. Most fields are still public.
Moving the record into arrays was not built, for two measured reasons. A trial that kept flat copies behind the old search took 0.93 of the time, and that included lighter rows and fewer rules. And adjacent lines are nearly free:

| independent reads in 128 MB | one line | two | four | eight | one that waits for the last |
| --- | --- | --- | --- | --- | --- |
| ns | 10 | 15 | 21 | 30 | 124 |

So an object of six lines costs about 5 ns more than a slot of four. What costs is a line that nothing has read ahead, and a loop of such reads that has a branch in it.

## What each change gained

With 20,000 objects in two trackers, against the new layout. Each row adds to the last. A ratio repeats to about 0.03.

| change | calm | flush |
| --- | --- | --- |
| Snapshots, the plain gate, a quarter of a busy sensor's plots teaching, and rows that read the transponder only after news | 0.95 | 0.76 |
| Reading ahead with no branches; partners of a crossed pair sought only when the filter runs | 0.90 | 0.72 |
| The updater's stages in loops of their own | 0.88 | 0.70 |
| For the picture's sake: no lane below nameless flights, more late plots added to trails, and far rivals kept for a track that is not at ease | about 0.89 | about 0.75 |

In a calm profile of 4,500 ns, searching and gating fell from 840 to 650, applying from 760 to 610, reading ahead for that from 250 to 200, and rows from 250 to 210. Reviews, the census and strays are another 1,400.

## What failed

| idea | result |
| --- | --- |
| Snapshots with the whole gate for the best track | No gain when calm: the search was cheaper, and the track was gated twice. |
| Leaving flights out of the snapshot | Nameless aircraft over the harbor were live 95.6% of the time, for 98.8. Their plots went to ships that the scan had missed. |
| Marking the squares below named flights too | 7.7% of plots left the lane, for 1.5%. |
| Only listing a late plot that tells under 15%, or 50%, of what its trail knew | The trails' error was 5.86 and 6.28 m, for 5.66. At 5% it was 5.70 and at 1% it was 5.66, so 3% was kept. |
| Tallying unsure plots, and tallies of 4 s at anchor | 0.98, and 0.99 in the harbor. Not kept. |
| Sampling for a radar's jump only among contested plots | Dearer: those samples have many tracks in reach. |
| Leaving unwatched waters out of the snapshots | It would save their 500 bytes a track. The full harbor's wrong names went from 0.68 to 0.90%, over their test's bound, and that was not traced. |
| The JVM's usual limits on inlining | 0.94, in one run. A node's lower limits are for its start. |

A backlog's scans make one row for each track in a step, as before, and no fewer: a report must be listed on a row of the record that saves it.

I expected the snapshots to give most of the earlier trial's 0.78. That trial also had a second, flat copy of the updater and of the rows, which skipped rules. With one copy, the profile stays flat:
no method has over 2.5% of the time, and all run at about one instruction a cycle. Halving it needs fewer rules for each plot, or no row for a plot that changes little.

## The picture

Means of ten new seeds, with 6,000 objects in two trackers, before and after the lane. It had then neither the far rivals nor the lower threshold for trails.

| | storm | `real-coast` |
| --- | --- | --- |
| Live twice for over 10 s; for any time | 0, 0; 13.6, 14.0 | 0.1, 0.1; 22.4, 19.7 |
| Over 10 s, with unconfirmed tracks | 3.8, 3.8 | 20.1, 20.5 |
| On the screen, % | 99.845, 99.842 | 99.796, 99.807 |
| Live, % | 99.47, 99.49 | 99.30, 99.34 |
| RMS error, m | 6.56, 6.56 | 5.27, 5.26 |
| Blinks an hour | 0.364, 0.357 | 0.576, 0.537 |

On eight earlier seeds the blinks were 7 and 11% higher, and the storm's long spells with unconfirmed tracks 5.6 for 3.9. Over both sets that is about what chance gives.

The final build was compared on four to six seeds each of `knocked-radar`, `misaligned-radars`, `heavy-rain`, `sharp-turns`, `one-radar` and `convoys`. One figure was worse by over two standard errors: a knocked radar's blinks, 0.281 an hour for 0.268.
Of 1,500 new worlds, 75 broke with either build. In six skies over a coast, 97.58% of aircraft were on the screen for 97.68, and 94.32% live for 94.39. `score` was not run, for want of its recordings.

Three tests that each play one seed crossed their bounds with the first build. On other seeds the tracker before and after did alike, and each broke two of those bounds somewhere.

- In a flood, a track of clutter was live beside a ship for 9 s. That was traced: `Suspicion` doubted such a newcomer only once its sensor's period had been dropped, a scan or two after it had ceased to fit. Now it does at once.
- A double of 7 s after closed water reopens, and 0.87% of names on the wrong ship in a full harbor, were not traced. They became 6 s and 0.71% once far rivals were kept, as the index had kept them. Twelve other harbors gave 0.58% before the lane, and 0.59% with its first build.
