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
