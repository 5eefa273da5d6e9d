# The tracker's upkeep: by events, and not by the clock

**The problem.** Two fifths of the tracker's time went on work that no report had asked for: reviews 27%, the census 7%, ghosts 4% and
the test for bias jumps 3%. Every track was read once a second, and half of them were searched for doubles. That work went by objects,
so refusing reports hardly relieved a worker ([overload-earlier.md](overload-earlier.md)). The aim was a quarter of that cost, and a time that falls with the reports.
**Both were missed.** Upkeep was halved, and a coast that gets no reports costs about a third of what it did.

All times are from a 32-core AMD EPYC with 20 to 28 cores busy, where one build's runs differed by up to a half. Counts are exact.

## The roofline

A review reads about 15 cache lines, and a search 30 to 100 more. At 100 ns a miss and five misses at once, that is 0.3 µs and 1 to 2 µs,
which is near what they took. So the gain had to come from doing fewer. Passing over a track that needs nothing costs one int, about 2 ns.

How few would do? I logged a search of every live track in every second of a storm of 30,000 objects. Of 3,470,000 searches, 277 merged or hid
a track and 6,852 demoted one, which is 0.2%. In nine of ten the odds of a double were under 0.0003. With foresight, upkeep would be nearly free.
Without it, policies were replayed on that log:

| policy | share of seconds searched | demotions on time | merges on time |
| --- | --- | --- | --- |
| As it was: each second, unless above suspicion | 54% | 100% | 84% |
| By the last odds alone, after 1, 3 or 10 s | 17% | 87% | 65% |
| By those, and after 2 s if the track's own plots fail it | 17% | 94% | 76% |
| And sooner as its error grows (about as built) | 18% | 97% | 84% |

## What was built

`Vigilance` sets one alarm for each track. A track that keeps winning its own plots puts its alarm off with each of them, for up to 16 s, and the alarm
rings when the next is overdue. One whose sensors are silent sleeps for a quarter of its silence. Whatever concerns a sleeper must wake it: a namesake, a new
ghost, a verdict of the census, a radar that resumes, a moved cell or an outage. I forgot the last two at first. `VigilanceTest` fails without the alarm, and without the waking by a radar or a moved cell.

A share is of the whole tracker's profile, before and after that change. The path of a report got quicker meanwhile, which hides some of each gain.

| change | its own gain |
| --- | --- |
| Alarms (`c6b05bf`) | For a million track-seconds, 667,000 reviews and 165,000 searches, from over a million and 540,000. Reviews went from 27% to 20%. |
| A ghost says when it is renewed, and is withdrawn when its track ends (`c6b05bf`) | Reviews of ghosts 160,000 to 57,000; ghosts of hidden tracks sent 54,000 to 29,000 |
| Each tile's distance from any edge, so that inland tracks rest 16 s (`bf57798`); a late report that adds little wakes nothing | Reviews 667,000 to 465,000 |
| One search of the index for both tests, 32 tracks at once (`dfabcc2`) | 8.0% to 7.4%, which is within the noise |
| Dormant tracks wake only in the tiles of the sensor that resumes (`7a860a6`) | Not timed. Before it, any sensor that resumed woke them all. |
| A test for a bias jump ends once no shift could gain enough (`302c8f7`) | 2.7% to 0.8% |
| The census in flat arrays, with no branches (`e031deb`) | Linking plots to berths, 4.0% to 1.8%; the census, 7.6% to 6.1% |
| Between its rounds, a settled anchorage weighs only new scans (`8d2498e`) | By design 13 weighings for 40. In a storm it is seldom settled, and the profile showed no gain. |
| A settled track stores a new patch only every 3 s, which spares the collector's barrier (`7362345`) | 2.0% to 0.9% in that method |

In all, in ns an observation: `tracker.TrackerSpeed SEED 30000 3 2` with seeds 7101 to 7103, the second round, old and new alternately. A tenth of it is a cold start.

| part | 12e4846 | 7930050 |
| --- | --- | --- |
| Searches for doubles | 662, 567, 492 | 254, 228, 181 |
| The rest of the reviews | 583, 488, 445 | 271, 269, 249 |
| The census | 398, 322, 338 | 184, 212, 175 |
| Bias jumps | 143, 130, 145 | 30, 25, 25 |
| Ghosts, besides their reviews | 111, 112, 100 | 84, 72, 55 |
| Showing tracks | 68, 60, 46 | 57, 45, 38 |
| **Upkeep** | **1,965, 1,679, 1,566** | **880, 851, 723** |
| The whole tracker, with its new index and path of a report | 5,540, 4,650, 4,320 | 3,540, 3,320, 3,030 |

**A wrong guess.** I expected the time to fall with the counts. Searches fell to 28% and their time to 39%. When all tracks were reviewed in the order of the map, each
found its neighbours in the cache. Now each is cold, and those that remain are in crowds.

## What was not kept

| idea | why |
| --- | --- |
| Rounds of the census twice as long from the start | Id switches in the harbor 0.55 to 0.61 an hour, and losses 0.10 to 0.12 |
| Rounds 2.4 times as long once few berths change | Three times as many ships missing 30 s after a cold start, and a vanished ship stayed too long |
| Counting the search that admits a track as its first (`130850c`, undone) | Perhaps 3% more brief doubles, for a gain at cold starts only |
| Two seconds between an uneasy track's searches after an outage too | 806 brief doubles against 739. With one second for 30 s, 767. |
| Reviewing hidden tracks every other second | The tests of heavy clutter and of names in an anchorage failed |
| Renewing a settled ghost less often (not built) | A stale ghost looks like a lost track, and like one that scans never see with its neighbour. Both lead to merges. |
| A narrower band of ghosts, by sampling owners round each track (not built) | The look-ups would cost about what they saved |

## Fewer reports

With a random tenth of the packets, reviews and ghosts were 65% of the time. A lost packet looks like a miss. So every track is starved, vague and suspect, is searched for in
a wide circle, is hidden, and is born again. That is real doubt, and it remains: with 15% of the packets, a third of the tracks are searched each second.

| `TrackerSpeed 2 15000 2 2 KEPT`, seconds in all | 100% | 50% | 20% | 10% |
| --- | --- | --- | --- | --- |
| 12e4846 | 19.2 | 11.8 | 10.0 | 8.1 |
| ea722ab | 10.9 | 9.9 | 7.2 | 4.8 |
| Seed 1 in six trackers, 12e4846 | 15.3 | 12.7 | 11.1 | 8.1 |
| Seed 1 in six trackers, 1f1d58d | 8.5 | 6.9 | 8.4 | 6.9 |

Spacing the searches by a track's usual gap would cut that. But the gap is also long just after a storm's silence, when doubles form, so I did not build it.
Thinning is a bad way to shed load in any case. With 30% of the packets, the old tracker broke promise 4 for 24 objects in 16 runs of 6,000, and the harbor was 63% live.
Whole areas are now refused instead, and their tracks do become cheap. The same tracks cost about 110 ms a second while they were fed, and 190 before.

| ms a second after the last report, 15,000 objects | until 10 s | 30 s | 80 s | 200 s |
| --- | --- | --- | --- | --- |
| 12e4846 | 93 | 89 | 47 | 8.0 |
| ea722ab | 31 | 17 | 3.9 | 1.3 |
| 10,000 objects in one tracker, 12e4846 | 40 | 39 | 21 | 4.8 |
| The same, 4fe3d0b | 23 | 11 | 6.2 | 2.1 |

## The picture

`tessaly-storm` with 12,000 objects, seeds 710000 to 710119. I looked at the first 52 along the way. The new build has the new index and path of a report too.

| | spells of any length | over 3 s | 5 s | 7 s | 10 s | live, % | in the harbor | switches an hour |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 29cc4aa | 1,989 | 89 | 13 | 2 | 1 | 99.06 | 96.51 | 0.61 |
| 7930050 | 2,063 | 95 | 14 | 3 | 1 | 99.07 | 96.75 | 0.59 |
| Ten full storms from seed 780000, 29cc4aa | 583 | 15 | 4 | 2 | 0 | 99.44 | 96.76 | 0.33 |
| The same, ea722ab | 623 | 23 | 5 | 2 | 0 | 99.42 | 96.58 | 0.35 |

Brief doubles have probably risen, by about 5%. The longer ones are too few to tell. Ten smaller scenarios, with 8 to 24 seeds each, had the same spells over 5 s or fewer. In `convoys`, those over 3 s went from 4 to 9.

## Three doubles that were bugs

| case | cause | remedy |
| --- | --- | --- |
| Seed 400261, 11 s | A wild fix, and then a few false plots | A namesake with one fix and under 12 reports is unconfirmed (`9a05247`). That run's longest is now under 8 s. |
| A raft beside its beacon, 15 s | The raft's filter took a drift of 1 m/s for rest and was sure of it, so the two tracks no longer seemed close | The reach goes by the error of the plots, and doubles once the track is doubted (`730f549`). The filter still lags. |
| Seed 710089 above, 12 s in both builds | One fix drew the ship's id 110 m off its plots, and then held that track live through 15 misses | A moving track that one fix has named is unconfirmed after six misses (`ea722ab`). That run's longest is now under 8 s. |

The two cases of ships that vanish from an anchorage ([unconfirmed.md](unconfirmed.md)) have no remedy, and the batch of 300 full storms was not run again.
