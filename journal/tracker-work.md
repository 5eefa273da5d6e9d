# Bounding the tracker's work, and its speed

## Bounds

**The problem.** Two thousand aircraft with jammed GPS stalled a cluster of 0.4.0 for minutes. Each wild fix left a track whose
sweep grew over 121 tiles, and each relisting scanned up to 1,000 entries in every one of them. A stuck sensor heaped up
tracks on one spot. A restored tracker could end 420,000 plots in its first step, which made a record of 37 MB.

| what | its bound (`6dc996e` to `17f8576`) |
| --- | --- |
| A sweep | It goes into one of three tilings, of 365 m, 2.9 km and 23 km, and so touches about 30 tiles at most. |
| A search | It stops after 1,000 entries or 64 tracks. |
| The assignment | Six columns a row on average, with a reserve for real knots. |
| A heap on one spot | A plot that fits 48 tracks is listed on one of them. |
| A wild flight | Never shown and 13 s silent, it leaves the index, and is reviewed once in 8 s. |
| Reviews, with their ghosts | About a third of the time since the last step, and 20,000 rows. The rest wait. |
| Refiltering, and showing tracks | A budget of their own in each step. |

The budget counts entries read, and not time, so the tracker stays deterministic. Its weights are estimates.

On three local nodes, with the controller on queueing delay too, one run of each:

| input | 0.4.0 | now |
| --- | --- | --- |
| 2,000 jammed aircraft for a minute | 69% of distant reports got 503, for three minutes | none unsaved, p99 0.09 s |
| A stuck sensor at 100,000 a second, beside a feed of 150,000 | 53% of that feed refused | none, p99 0.41 s at worst |

**The search.** `testing/benchmarks/run tracker.CostliestTraffic 11 30` varies twelve traits of valid traffic at 5,000 reports a
second. It found four things that I had not thought of: showing a new crowd had no budget; ghosts were not charged; the
check for repeats in a search's result was quadratic; and comparing two aircraft built two strings.

Its worst is now 81 µs of CPU a report, upkeep included, for 5,000 aircraft that share one identity at the pole. Jamming
costs 100 µs, over a third of it in ghosts and their namesakes, and a stuck sensor 15. So the work is bounded, but awkward
traffic still costs up to twenty times the ordinary, and a new crowd about twice a settled one, with the compiler's share.

## Speed

This is the first attempt. [tracker-upkeep.md](tracker-upkeep.md) has the later one on reviews.

The aim was 2 µs an observation, from 4.5 to 7. **It was missed.** The tracker is slightly slower than 0.4.0's, since this
version's rules on identity, sensor faults and late reports cost about what the tuning saved.

The machine, a 32-core AMD EPYC, always had more work than cores, and single runs differed twofold. So two builds ran in one
JVM, in turns of 0.4 simulated seconds, on the same storm. A few per cent is within the noise.

| change | time, against the build before |
| --- | --- |
| Late reports and the new rules on identity | 1.11 |
| Finding all of 64 plots' buckets before reading any; tiles by fixed-point arithmetic (`6dc996e`) | 0.99 |
| No test for a bias jump before any track is established; trails listed half as often; a rough exponential (`ae3a811`) | 0.91 |
| Reviews in the order of the map, and a search for berths with no branch (`1d480a9`) | 0.91 |
| The fields that a gate reads, together in a superclass of `Track` (not kept) | 1.03 |
| Tiles of 730 m (not kept) | 1.05 |
| All of this version against 0.4.0, at `c95d7b9`: 30,000 objects, 70 s, seeds 8301 to 8303 | 1.11, 1.08, 1.01 |

That last is 6.3 to 6.5 µs against 5.8 to 6.3. In the flush alone it is about 1.2 times. The JVM's default inlining and AVX2 changed nothing.

**What remains** is flat:

| part | share |
| --- | --- |
| Reviews, half of it the search for doubles | 24% |
| Applying plots, a quarter of it the filter | 16% |
| Searching for plots' tracks | 12% |
| Gating | 9% |
| Anchorages | 7% |
| Rows; ghosts; learning sensors; reading reports; births | 3 to 4% each |

**Wrong guesses.** I expected a short path for lone tracks to pay. But a plot has 2.35 candidates, and about 40% of a storm's
reviews are of tracks that are not above suspicion, so I did not build it. I also expected cache misses to be most of the time. With a
tenth of the objects, a report still cost about 3 µs. A threefold gain needs fewer rules, as the trial tracker had, and that
one showed far more doubles.

**Sparse AIS** did gain. Nearly all of its time went on looking each second for doubles of ships that only their own transponders
report, which can have none. Such a track is now reviewed once in 8 s, and is not read in between. `harbor-watch track` on three
generated hours of 3,000 ships, 274,101 fixes, took 90 and 95 s of CPU with 0.4.0, and 22 and 24 s now.
