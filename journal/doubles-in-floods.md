# Doubles in floods, traced by replay

**The problem.** Three floods of nine had an object live twice for over 10 s, and none had been traced, since no run can be repeated.

**The method.** A trial build wrote down every call that a worker made of its tracker: the reports, the time, the cell map, the marks of overload, where reviews were cut short, and the ids that it was given.
A replay fed those to new trackers, delivered their handoffs and ghosts when the recorded ones had come, and scored them against the same seed's truth. It took about 20 s, and a changed tracker could be tried on it.
Both recorded failures came back with the same object, second and length. One replay also had a spell of 11 s where the run had reported none.
The tracks' scores and counts of plots, printed once a second, then showed the causes. `FloodedCoastTest` has a model of a flood that shows the same ones.

| cause | what the trace showed | remedy |
| --- | --- | --- |
| A false flight, or the track of a craft that had gone or that two plots had flung off | It had 2 to 12 plots in the time that its neighbours had 30 to 45. Its score stayed high, since no refused scan counts as a miss. | `Suspicion.livesOnLeftovers`: with under half its neighbours' plots, and those not surely its own, it is unconfirmed. |
| A spare track in the harbor | The radars' periods stayed at 2.3 s while they scanned thirty times as often, so any two tracks seemed to be seen together. | `Suspicion.mayBeSpare`: one that began in the overload is unconfirmed while its plots are contested and its sensor has no period, for a minute at most. |

Learning a period from scan numbers would mend the second at its root. It was not tried: a regular period also has every refused scan charged as a miss.

## Numbers

Model floods of 2,000 objects. The rules were drawn up on the first seeds, and not on the second.

| seeds | | over 10 s | over 7 s | over 5 s | live, % | id switches an hour |
| --- | --- | --- | --- | --- | --- | --- |
| 1 to 24 | before | 5 | 12 | 22 | 99.84 | 0.35 |
| | the first rule | 2 | 4 | 9 | 99.84 | 0.35 |
| | both | 0 | 1 | 2 | 99.80 | 0.19 |
| 101 to 136 | before | 4 | 13 | 25 | 99.87 | 0.31 |
| | both | 0 | 1 | 5 | 99.85 | 0.22 |

In the replays, the three spells of 11 s became none, none and 8 s, and up to 0.11 points fewer objects were live. Models of a cold start, a reboot and thinned scans lost 0.01 points at most.
The three floods of the manual were then run on three new seeds each, on real nodes, and none had a double of over 10 s. Two had as few as 94.5 and 96.6% of objects [on the screen](bugs/f8-ships-leave-screen-in-flood.md).

## False flights in a storm

Two of six full-size `tessaly-storm` runs had a double of over 10 s, and three of their five spells of over 7 s were false flights, with no overload. So the first rule holds for every nameless flight, at all times.
That removed one of the two that were replayed, and took the other from 12 s to 6 with a threshold of 5, which cost 0.02 points of aircraft's live time. The 4.5 that was kept cost none in those four small storms.
The storms were not run again at full size. Their other long double was two tracks that coasted through a silence, which is [still open](bugs/f2-storm-doubles.md).
