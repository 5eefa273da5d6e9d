# Judging less

## The problem

A new coast cost 2.5 times as much for each report as a calm one. In a profile of its first 10 s, with 60,000 objects in six trackers, trying two tracks as one hull took 22.5%,
the search for fast objects 8%, and testing radars' bearings 8%. Putting all three off until the coast was found took 0.59 of the time, and gave a quarter more brief doubles.

## Which trials pay

Every trial in three runs was logged, with whether its two tracks were truly on one object. Of 209,729, only 2,830 merged a pair or doubted a true one.
Of 30 features, two told nearly all: how far apart the tracks lie, and the share of scans that saw both. A logistic fit on those, with three lesser ones, gave:

| trials kept | merges kept | true doubts kept | false doubts kept |
| --- | --- | --- | --- |
| 42% | 98.7% | 99.4% | 73% |
| 28% | 97.5% | 98.8% | 57% |
| 16% | 94.5% | 96.9% | 37% |

`TwinSearch.isUnlikely` is such a line. It is steeper than the fit, to keep the pairs that misaligned radars make, which the logged runs lacked. Clear water is exempt, except on a new coast.

Of 451,000 strays in three runs, 126 proved a fast object. A search that found few strays was made again over a wider circle, which among clutter only filled its list.

## What was built

`Meter.isCoastNew` holds while many of a tracker's tracks were born, or first shown, in the last few seconds. Shares are of the tracker's profile, before and after.

| change | new coast | calm |
| --- | --- | --- |
| Only likely pairs are tried | 22.5% to 13% | 3.4% to 2.7% |
| No wider search among clutter, and on a new coast no search there | 8% to 2% | 7% to 4% |
| On a new coast, a radar's test waits if other sensors feed 95% of its tracks | 8.9% to 3.8% | |
| Cheaper angles and logarithms in that test's votes | Within the noise | |
| `Vicinity`, one search for neighbours in place of twenty classes' own | None. It publishes the same, in 120 fewer lines. | |

On 30 cold starts of `real-coast` with 10,000 objects, brief doubles went from 20.3 to 20.0, and the share of objects that were live rose by 0.3 points, since fewer were doubted for nothing.
**With `misaligned-radars`, brief doubles rose from 305 to 316**, on eight seeds of 4,000 objects. Some false doubts had hidden true doubles. Those of over 5 s went from 11.5 to 10.8.

In `harbor` with 3,000 objects, and with the snapshots for plots too, brief doubles went from 3.2 to 4.8 on six seeds, and from 5.4 to 4.8 on twenty others. On those, **0.03 points fewer were on the screen** in the first 40 s. That was not traced.

## What failed

| idea | result |
| --- | --- |
| **No test of bearings on a new coast** | No unit test failed, and aligned coasts were the same. With misaligned radars, 19 objects a run were live twice for over 10 s, for 0.1. |
| A radar waits if others feed 60% or 80% of its tracks | 13.5 and 0.25 such objects, and 130 and 27 for over 5 s. Young tracks have wide gates, so they share a misaligned radar's plots too. |
| A radar waits if its plots seem to lie on ships | It spared no test. The dear ones are those with too few ships heard. |
| No search for hulls' ends on a new coast | It would gain 3%, perhaps for 0.3 more brief doubles. Not kept. |
| The census probes half as many gaps, and fewer once settled | In `harbor`, id switches rose from 0.56 to 0.70 an hour, and 0.08 points left the screen. |
| Its rounds are 1.6 times as long | Switches 0.63, which is 1.6 standard errors. Not kept. |
| Comparing 16 strays for 24, with rarer reviews and searches of settled tracks | No gain could be told from the noise. |

## What is left

With the snapshots for plots too, `tracker.SideBySide` against 0.13.0 gave 0.76 on a new coast, 0.89 when calm and 0.73 in a flush, in one run of seed 4417 on a busy machine. The aims were 0.45, 0.5 and 0.45.

The profile is flat. Before the reports' own path was made cheaper, a calm coast spent 16% on reviews, of which no rule took over 1.5%; 6% on the census; 5% on ghosts; and 4% on strays.
Ghosts with no tracker state might gain 2%, and need a new format. A flat store of strays might gain 2%. Neither was built, and no rule was deleted.

A cheaper takeover and fewer tracker states came [later](tracker-lighter-paths.md).
