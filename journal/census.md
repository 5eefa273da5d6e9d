# Counting an anchorage as a whole

**The problem.** [Doubles](doubles.md) ended on a frontier: fewer doubles could be had only by hiding more real ships. A tracer
sorted the 49 spells of 9 s or more in 176 harbor runs, and 37 were in anchorages. There, tracks sat 15 to 20 m from ships that
had not moved for a minute. Half a minute after a cold start, 124 of 2,000 anchored ships had no live track, and a storm then
found the picture still wrong. A filter that takes one look at a time cannot undo a wrong count.

The harbor runs below have 8,000 objects, 5,000 of them in the harbor, for 120 s with a storm. *Cost* is as in [doubles](doubles.md).

## First, what can be known

A 30-line model gave the tracker every position to within 3 m, and asked how soon a departure can be seen.

| radars | miss model | real ships hidden | departures not seen within 10 s |
| --- | --- | --- | --- |
| all (5 to 7) | one chance of detection | 0.18% | 1.1% |
| | merging, from the geometry | 0.17% | 0.3% |
| | learnt for each ship and radar | 0.27% | 0.3% |
| a storm's 2 or 3 | one chance of detection | 1.0% | 26% |
| | merging, from the geometry | 1.3% | 23% |
| | learnt for each ship and radar | 1.6% | 14% |

I had expected that modelling merged plots would be the cure. It adds little, and in a storm none of these tests is near 10 s. So
the aim became right positions, which keep a departed ship's track from taking its neighbours' plots.

## The census

Keep each radar's last ten scans, late ones too, and fit still points to all of them: belief propagation within a scan, and
expectation-maximisation across scans. Points are added and dropped by their likelihood ratio. The tracks are then set right from them.

| anchored ships of 2,000 that are missing | at 20 s | at 30 s | at 45 or 50 s |
| --- | --- | --- | --- |
| 0.2.0's live tracks | 211 | 124 | 62 |
| The census's points | 60 | 15 | 4 |

| option | result |
| --- | --- |
| Belief propagation from the usual start, 4 passes | 560 spare points. It needed over 16 passes. An earlier verdict against it may have had this cause. |
| Small first offers, updated plot by plot | 3 passes are as good as 30. Kept. |
| A chance of detection from each pair's geometry | No better than one figure for each scan. Dropped. |
| Leaving a weak point out for some rounds, so that its neighbours can move in | More spares, not fewer: 4.3 against 3.0. Dropped. |
| Trusting the census, with `Suspicion` at a tenth | Harbor 99.45%, but 1.8 long spells a run. Queues at the lanes' ends were taken for anchorages, and departures were seen late. |
| A new census after a failover, with no regard for the old tracks | 2.5 switches an hour, against 1.9 when they lend it evidence |
| Rounds of 2.5 s in place of 1.5 | The same picture for less CPU. Kept. |

The simulator's anchored ships only ever vanish, which hid a bad fault. In a layout of another kind (`CensusTest`), a nameless ship
that weighed anchor was pinned, then hidden as a spare for 45 s, and got a new id. Now a track whose plots nothing else explains is left alone.

| 32 such layouts, 200 ships each | 0.2.0 | now |
| --- | --- | --- |
| Ships without exactly one track at 30 s | 12.0 | 0.4 |
| A leaving ship keeps its id | 84% | 100% |
| Seconds until a vanished ship's track goes | 5.5 | 6.5 |
| Of 60 s, those in which two ships side by side are not both shown, with fixes every 10 s | 8 | 5 |
| ... every 30 s, the first at the cold start | 48 | 51 |

## Fitting the odds again

The census alone moved the harbor from 98.2% to 99.3% complete, and the cost only from 26 to 22. So `DoubleOdds` was fitted again,
on 3,840 runs with hiding off. This time the loss was the policy's own: whether a spell's running mean crosses the threshold in time,
against the track-seconds hidden. A quarter of the spells were held out.

| model | long spells missed in a full-size run, at 6,000 track-seconds hidden | at 12,000 |
| --- | --- | --- |
| 0.2.0's | 0.68 | 0.38 |
| Three logistic models, fitted again | 0.39 | 0.19 |
| Five, with a quicker running mean | 0.32 | 0.14 |
| Five, and a network of 32 units | 0.30 (0.17 on its own data) | 0.13 (0.03) |

These open-loop counts are about twice the closed-loop ones. Four models with 32 signs were kept. Of the census's 13 signs, two survived.

| harbor, 176 to 384 runs each | long spells a run | cost | harbor, % | blinks an hour |
| --- | --- | --- | --- | --- |
| 0.2.0 | 0.10 | 26 | 98.3 | 3.2 |
| The census | 0.09 | 22 | 99.3 | 3.1 |
| With the new odds and three small rules | 0.02 | 8 | 98.9 | 4.4 |

## Plain bugs that the traces showed

| what | remedy | effect |
| --- | --- | --- |
| Two wild fixes a minute apart made a live track, since the gate had grown | A hidden track's fix must also lie near its course | `false-identities`: 0.18 long spells a run to none in 40 |
| After a failover, a wild fix from a second receiver confirmed itself (my reading of three traces) | It counts as an echo | Those three went |
| A track that its fixes no longer fitted was still exempt from hiding | The last fix must lie within 25 m | `convoys`: 0.28 in 0.2.0, and 0.03 after all of this |

An [outside check](outside-audit.md) then found six times as many misplaced identities as in 0.2.0 where ships leave between the rows. Tracks
were paired with berths by their own position, which a passing ship can drag. Pairing by the last fix cured that. Three boats that pass 15 m
off still take a ship's track in 10 layouts of 24, against 7 in 0.2.0.

That was later halved. A named track that has strayed 30 m goes back to its last fix, if its berth is still plainly occupied. With three boats
at 15, 22 or 28 m, the name went over 70 m astray in 8 of 120 layouts, against 20. In the three traces read of the rest, the berth itself had
been lost or dragged off, and the fix forgotten with it.

## Where that leaves it

Offline at full size, 0.2.0 had 12 long spells in 108 runs. Two late builds had 5 in 184 and 15 in 192. The first figure made me think
that the rate had fallen to a quarter; it is more likely a half. On a cluster it was 3 in 72, against 3 in 20.
About half of what remains is the storm's undetectable departure. The rest are pairs under one radar or none, and aircraft fed from a backlog.

The prices are small but real. Blinks rose by a tenth overall, and from 4.7 to 7.9 an hour in a crowd that has just appeared. In the harbor
alone the tracker's time nearly doubled, which three alternating runs of whole clusters did not show. The fitting script needs hooks in the
tracker and the scorer, and is not kept.
