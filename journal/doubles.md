# Getting the doubles down

**The problem.** The fourth promise was broken for 4.5 objects a run on a running cluster, and far more after a failure.
[tracker-existence.md](tracker-existence.md) has the first attempts. They were judged on 8 to 12 runs, which cannot tell
8 long spells from 5.

**Method.** Each variant ran on 32 to 256 seeds at once, offline. A tracer printed the last 20 s of every long spell: each
track's state, and the true source of each plot that it took. Reading a dozen traces found more than any tuning did. A
*long spell* is an object shown twice for over 10 s. *Cost* sums (seconds − 3)^1.5 over all spells, which is far less noisy.

## What the traces showed

| what | cause | remedy | effect |
| --- | --- | --- | --- |
| A failover doubled ships along the whole coast | The new worker knew no radar's bias, so plots missed the restored tracks | `Lessons`: the sensors' models go into the log every 5 s, and with a moved cell | 20,000 objects, every tracker restarted every 17 s: 1,991 long spells in 32 runs became 95 with all the other changes, and 4 with this |
| Tracks sailed through anchorages at 3 to 10 m/s | A bad fit loosened a still track, and it then took each ship in turn | A track notes whether its rivals for plots lie still | Harbor: id switches 11.1 to 5.1 an hour; spells of anchored ships 118 to 47 |
| A still track sat between two ships, sure of itself to 2 m | The still model's drift was fixed | The drift grows as the score falls | Harbor: 20 long spells in 32 runs to 3, for 0.2 points of completeness |
| Phantoms flew for tens of seconds on clutter | A sensor charged no miss until it had met the track, nor after a silence | Misses are charged in arrears; `Pace` compares a track with those around it | With failovers, 10 long spells in 64 runs to 7 |
| An aircraft's track became a ship's | The ship fell silent as the aircraft passed over, and they were merged | Never merged now | Seen in 2 of 17 traces |
| A sensor was 100 m off and did not say so | Scatter was learnt only from settled tracks, which such a sensor never made | It is learnt from strays and young tracks too | Random mixes of sensors with a long spell: 6.7% to under 0.5% |
| A noisy track stayed beside its ship for good | It had once seemed fast; `aircraft` was published, and read back at a handoff as if stated | One bit in the row | Most of the mixes' spells of over 100 s |

I had expected the doubles after a failure to come from the lost looks, which the first attempts had worked around. The
biases were the cause, and no rule about duplicates could have cured that.

## Hiding: one fitted model in place of two rules

Most of what was left had no single cause: two tracks coast through a close pass, or one lives on its neighbours' plots.
We dumped 40 features of every live track once a second, labelled by the scorer, and asked how many long spells could be
caught in time for a given number of false alarms.

| model | of 58 long spells, missed at 1,000 false track-seconds a run | at 3,000 |
| --- | --- | --- |
| Boosted trees, 40 features | 9 | 3 |
| One logistic model, 40 features | 9 | 4 |
| Two logistic models, 13 features each | 10 | 8 |

The trees gave too little more to be worth an opaque model, and the two small ones can be read: that is `Suspicion`. Its
weights come from a weighted logistic fit on 224 runs of 20,000 objects; the thresholds and the last sign were then set in
closed loop. At full size, in 32 runs, the first form of it took 77 long spells to 8.

It does hide real ships. That is the price, and it is a frontier that nothing we tried would move far. In the harbor alone,
each point of completeness given up divided the cost by about 2.3, whichever constant gave it up:

| full size, 64 runs each, midway through this work | long spells | harbor, % | blinks an hour |
| --- | --- | --- | --- |
| Suspicion much weaker in anchorages | 21 | 97.4 | 1.6 |
| As fitted | 9 | 96.8 | 1.9 |
| Stronger, and hiding for 7 s | 5 | 95.3 | 2.1 |

The tracker before this work had 70 in 32 runs, at 97.4%. We put the promise first, as far as the limit of 2 blinks and
the small scenarios' floors on completeness allow.

## What did not help

| idea | result |
| --- | --- |
| Belief propagation for the marginals and the evidence, in place of the cheapest chain | The same frontier: cost 166 at 96.8% or 327 at 97.5%, against 203 at 97.1% |
| Updating with the weighted mean of all plots in the gate | Worse: cost 238 against 166 |
| Removing each quirk of the sensors in turn, to find the one to model better | None mattered much. With no quirks at all the harbor was still only 97.5% complete. |
| Cheaper births, to fill the anchorages' gaps | No more complete, and nearly three times the cost |
| A longer probation in a crowd | Under 10% of the cost, and a crowd that appears was shown too late |
| Favouring the still model by a constant factor in anchorages | Ships at the rim stuck fast: cost up by half |
| Trusting any fix within 250 m at once | No effect, and one wild fix could have moved a track |
| Hiding a ship after one miss once it is 30 m vague | The same cost, and 0.5 more blinks |
| Three rounds of tuning, each about 1,000 pairs of runs with every constant moved at random | Found the misfit rule and the gate's width. All other gradients lay along the frontier. |

## Why the rest is hard

In an anchorage ships lie 45 m apart, and a radar 15 km away is 40 m off across its beam and gives one plot for about every
fourth pair. When a ship leaves, its track goes on getting plots. A score that ends such a track within 10 s also ends some
real ones, and the gaps that this leaves feed the next spare track. At sea the rest are pairs of ships that give way to each
other under one radar or none, so that both tracks are wrong and one happens to lie on the other's ship.

## On a running cluster

Three nodes and the checker on one 8-core machine, with the full storm for 120 s, and 20 fresh seeds in each row.

| build | seeds | long spells a run | runs with one | harbor, % | blinks an hour |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 801 to 820 | 2.5 | 20 | 97.1 | 0.9 |
| 6296bb8 | 801 to 820 | 0.45 | 7 | 96.6 | 1.8 |
| 50d8126, which is the tracker of 0.2.0 | 1001 to 1020 | 0.25 | 5 | 97.0 | 1.8 |
| d9c7491, below | 1201 to 1220 | 0.05 | 1 | 97.5 | 1.7 |

The last three differ little offline, so read their spread as the noise of 20 runs. Some constants were moved until the small
scenarios `crowd-appears`, `edges` and `north-pole` passed, and those pass narrowly.

## The second model: a track against its neighbours

**The problem.** Counting the harbor's missing ships every 5 s showed what the means had hidden. In a storm that left one
distant radar, a quarter of the harbor was hidden, mostly ships at anchor whose tracks lay within 5 m of them. With one poor
radar *every* track has weak evidence, and `Suspicion` knew only the absolute figure.

**Method.** As before, but with 52 signs, among them each track's figures less the mean of those within 130 m. There were about
670 runs with hiding off: a harbor with storms, open sea, failovers, fast sensors and ten small scenarios. A track-second was
positive if the track was to blame in the first 9 s of a spell of 5 s or more, with a weight that grew with the spell and was
tripled at sea. Signs were dropped, least useful first, until 26 were left, and the fitted odds were tripled in closed loop.
The result is `DoubleOdds`. The table is from an early part of the data, on harbor runs that were held out.

| model | of 130 spells of 8 s or more, missed at 1,000 false track-seconds a run | at 3,000 |
| --- | --- | --- |
| The first model | 100 | 81 |
| Its 16 signs, fitted again | 91 | 69 |
| 52 signs, two logistic models | 70 | 43 |
| 52 signs, four | 70 | 42 |
| Boosted trees | 63 | 36 |

The useful new signs were evidence and plots against the neighbours', the rival's own evidence, and the neighbours' misfit.
At sea nothing did better than the first model.

**Gaps.** The rest of the harbor's loss was ships that never got a track after a cold start. A third of an anchorage's ships are
missed by each look, so a plot of an unknown ship nearly always finds a free neighbour, and starts nothing. Cheaper births had
failed because a plot is 40 m off across the beam, so the new track began on top of a neighbour. `Berths` begins it in the widest
gap under the plot's ellipse.

| a harbor of 5,000 with storms, 56 to 112 runs each | cost | harbor, % |
| --- | --- | --- |
| No hiding | 136 | 97.9 |
| No hiding, with `Berths` and an easier score in crowds | 151 | 98.6 |
| The first model | 23 | 96.8 |
| 52 signs, no `Berths` | 15, or 31 with less hiding | 97.1, or 97.6 |
| As kept | 26 | 98.2 |

So the frontier moved by about 1.3 points, and we spent all of that on completeness, since the long spells had stopped following
the cost: 16 variants of 112 runs each had costs of 24 to 33, and all had 0.09 to 0.21 long spells a run. Among them were a
stricter exemption for transponders, no drift for a ship with a fresh fix, and keeping suspicion across a hide. Most spells that
remain have odds of 0.02 to 0.15 throughout, as hundreds of real tracks do. Suspecting late-born tracks 20 times more cut the cost
by a third for 0.8 points, which is on the frontier again.

It has a price on traffic that it was not fitted to. On New York's real courses, four seeds gave 99.1% complete before, 98.2%
with `Berths` as first written, and 98.6% once a gap had to have five tracks around it. The `edges` scenario went from 99.1% to 98.9%,
and from 1.8 blinks an hour to 3.5.

On a cluster, as in the table above:

| build | seeds | long spells a run | harbor, % | blinks an hour |
| --- | --- | --- | --- | --- |
| d7fe3f1, with `Berths` as first written | 1401 to 1420 | 0.25 | 98.5 | 1.6 |
| 78e3cb8 | 1601 to 1620 | 0.15 | 97.9 | 1.7 |
| 7cbe549, below | 1801 to 1820 | 0.15 | 97.9 | 1.7 |

The harbor's figures most likely differ by their seeds' storms. Offline, on the same seeds, the two forms of `Berths` gave 98.35% and 98.38%.

Two of the second row's three long spells were drones with a second track 3 to 5 km away. One came back offline, and was a plain bug.
A phantom had been shown once and hidden. A wild fix then landed in its wide gate, and the guard against wild fixes applied only to
tracks that had never been shown. It now applies to all that have no regular transponder. The third row has no spell of that kind, and three of the old kinds.

[The census](census.md) then replaced `Berths`, and moved this frontier.
