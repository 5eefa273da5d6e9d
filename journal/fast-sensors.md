# Cameras at 30 frames a second

**The problem.** All tuning had used Tessaly, where nothing reports a ship more than once a second. `hot-cell` adds cameras that
report each harbor ship about 30 times a second. When its picture was first scored on a cluster, 30% of the harbor had a track,
and 13 to 35 objects a run were shown twice for over 10 s. Version 0.1.0 showed 11% of it.

**A wrong start.** A camera's learnt bias for one tile had reached 1.6 km within a second, so I guarded the bias, three ways
(d9c7491). That gave nothing on a cluster, and was taken out. I had been running the full scenario, at minutes a try, and
guessing. What worked was a harbor of 1,500 ships, which runs in 4 s, and two printouts: each second's count of tracks by state
with every sensor's learnt figures, and a tally of the lines of code that ended or merged tracks.

The first line of the first printout had 247 of 1,049 ships flying, one second after the start. There were seven causes, and
most were one mistake: a rule counted plots, and took it that time passes between them.

| what went wrong | why | remedy |
| --- | --- | --- |
| Ships flew at hundreds of m/s, took plots 2 km away, and taught the bias that | Speed was read off two plots 30 ms apart, and a track was proven in 0.17 s | Only a sensor's first plot in each 700 ms *beat* moves and scores a track |
| Cameras' clocks were learnt as 2.3 s ahead | A velocity that is noise overshoots, and so puts plots behind the track | Clocks are learnt only from tracks that surely move |
| Ships 170 m apart were merged, 600 a second | Each lay under its own camera, whose 31 looks outvoted the radars that saw both | A fast sensor's look counts for its share of a beat |
| Phantom aircraft lived on ships' plots | At 150 m/s there is a ship under it every 0.3 s | A plot marked as a vessel fits a flying track badly |
| A spare track lived on every other frame | Misses between two hits were never charged, if no review came between them | They are charged with the next hit |
| A tile's bias swung ever wider | A look's 1,000 plots each taught the same error, at a gain of 1/300 | Later plots are taken against what the earlier ones taught. A fast sensor learns hardly any bias. |
| A camera that states no error was learnt as 2 km off, in 1 run of 24 | The same, for the scatter. Then ships with no track yet kept it wide. | The same, and outliers count for less |

| a harbor of 5,000, one seed, one tracker | harbor, % | on their own track, % |
| --- | --- | --- |
| The guards on the bias, and no flying start for vessels | 94.6 | 91.2 |
| The beat | 86.8 | 83.7 |
| With the clocks, the weighted looks and the vessel rule | 99.4 | 96.3 |

The beat alone made it worse, because young tracks now stayed young long enough to meet the merge. I nearly dropped it.

**The beat's length.** On 24 seeds, 250 ms gave a [cost](doubles.md) of 186, 500 ms 63 and 1,000 ms 28, with more id switches
at each step above 500. At 700 ms, a radar that turns once in 0.9 s loses no plot. Every plot is still assigned, listed in its
track's lineage, and counted in which looks saw which tracks. It costs some precision, and saves the filter's work.

**On a cluster,** four runs at 250,000 to 400,000 a second on one 8-core machine:

| version | harbor, % | long spells | blinks an hour | saved a second, thousands |
| --- | --- | --- | --- | --- |
| 0.1.0 | about 11 | 6, 9, 22, 13 | 13 to 16 | 368, 359, 254, 232 |
| 50d8126 | about 30 | 18, 35, 34, 13 | 39 to 42 | 240, 287, 254, 252 |
| With all seven remedies | 99.4 to 99.6 | 1, 0, 0, 0 | 0.6 to 0.7 | 402 in the first run, which was all that it sent |
