# Small random worlds

**The problem.** Release 0.5.0 showed 99.9% of the objects on our one simulated coast, and on real input it hid, froze or doubled objects. Each reported input had been given a rule, and most
new inputs of the same kinds still failed.

## The options

| option | why, or why not |
| --- | --- |
| More effects in the large simulator | Built, as `real-coast`. But a run takes two minutes, and one hidden aircraft is lost among 60,000 objects. |
| A property-testing library, shrinking a list of reports | The judge needs the truth behind the reports, and a list with some taken out is no longer steady. |
| Worlds of named parts, each with its own stream of numbers | Chosen. Leaving out a craft, a sensor or an effect changes nothing else, so shrinking is a search over about sixty names. A world takes 30 ms. |

A failure usually shrinks to one or two craft, one sensor and two effects. Counting those effects over a hundred failures said where to work next.

## A fair judge

A target of 0.2% means nothing if the judge is wrong more often than that. So it asks only for what one source's reports prove: a track after one fix or eight plots, within four times their error, plus
however far the craft has left any course that it held during its last few reports. Two craft need two tracks only if two identities or one radar tell them apart.

To test that, a tracker that is told whose each report is draws a line through the last few. It fails 2 worlds of 10,000, both with a fast aircraft and a velocity from fixes close in time.
It is not told of doubles, so that half of the judge rests on an argument: doubt is always allowed, so no tracker need ever have two live tracks.

Showing every plot as unconfirmed would pass too. The share of live time, and the surplus of tracks, are therefore bounded beside the failures.

Two demands are strict. When a radar's clock is wrong, the judge expects the track on the transponder's time, which a tracker can only presume. A late relay of a ship with no identity must not be live twice.

## What it found

0.5.0 broke 41% of worlds. Besides the reported kinds, it found these:

| finding | cure | broken, of 2,500 without close hulls |
| --- | --- | --- |
| A late relay that rounded its fixes, or came by a slow link, drew a second live ship. | Of two tracks with one identity, one that fewer receivers hear is unconfirmed (`Namesakes`). | 159 to 146 |
| One missed scan made a slow radar's aircraft start again. | Runs bridge three misses where strays are few, and a vouched track outlasts them. | to 120 |
| A slow link's first fixes were taken for a backlog, and a shared identity's second fix for a wild one. | Both are shown. | to 111 |
| A moved radar's old period hid its aircraft for good, since only tracks could correct it. | A period that no track bears out is not trusted. | to 107 |
| A fix that came 2.5 s behind a radar's plots never named their track. | It names it. Runs and recovery were eased in the same step. | to 98 |
| Two missed scans merged one of two boats in company into the other. | Not if half of the last twelve scans saw both. With three of twelve, the real radar had a long double. | With close hulls, 140 to 128 of 2,000 |
| A track that crossed an edge forgot that its stated velocity was false. | The note that goes with it says so. With two smaller fixes. | In six trackers, 78 to 57 of 1,200 |

24 full storms were the same before and after the first five. Their price is 1.2% of tracks on the screen that no craft feeds, for 0.6%.
Taking a new sensor's late fixes as timely did as well in the worlds, but made a backlog live, which a unit test forbids.

What is left is a long tail. Its largest parts are boats that keep within a few of their plots' errors of each other, long hulls that give two plots, and aircraft that turn hard under a radar of 10 s a scan.

## Doubles on the coast with real effects

Nearly all are a long named ship whose track gets the fixes, while a nameless one on its keel takes most of the plots. Three changes to `Parts` were added in turn, on twelve full runs each.

| change | live twice for over 10 s | for over 5 s | live, % |
| --- | --- | --- | --- |
| Before | 55 | 332 | 99.40 |
| The nameless track is doubted if scans see both under 45% of the time | 32 | 253 | 99.40 |
| That doubt lasts 9 s, for 3 | 20 | 208 | 99.36 |
| In a crowd, the named track need only have a quarter fewer plots, for three fifths | 19 | 186 | 99.35 |

## Doubles on twelve nodes

On twelve nodes, 21 objects had been doubled some time after a crowd appeared, and we suspected the gathering of cells. We found nothing against it.

| trial, with the tracker of 0.5.0 unless stated | objects live twice for over 10 s |
| --- | --- |
| Twelve trackers in one process, 120 seeds | 1 |
| The same, 111 seeds, with a cell of the crowd moved every 2 s | 1, the same object |
| Twelve nodes, eight crowds beside other traffic, each with its own sensor names | 0 |
| `hot-spot-jumps` on those nodes, once | 0 |
| Three crowds beside a second run that used **the same sensor names** 230 km away | 91, all in the one crowd that shared its names |
| The same, once what is learnt had been made local | 0 |

A shard that holds cells of both places takes two radars for one, and shifts the plots of the second. Which cells it holds changes when they are gathered, which would explain the delay.
The first run's commands were not kept, so this is the likely cause and not a proven one. A run with `--at` now has its own sensor names and identities.
