# What is learnt is local, and an object has a size

**The problem.** The tracker had been tuned on one simulated coast, where radars stand still and ships are points. On other input it doubled or hid real objects.
A radar that had moved 110 km under its old name doubled 71 of 10,000 objects. A radar in the Aegean kept a third of New York's ships off the screen. A ship whose
antenna lay 130 m from its echo was live twice for 226 s. In 2,000 small worlds, 354 had an object live twice for over 10 s.

## A radar's site

| option | why, or why not |
| --- | --- |
| Forget a site that is over 500 km from a plot | It misses every shorter move. |
| Test each plot's bearing against the one before | Plots that are close in time have the same bearing from any site. |
| **Survey one turn every 8 s, and let it confirm, refute or replace the site** | The fit that finds a site already gathers the turn. A test of a known site needs only six plots. |

A site also holds only within the reach that it has shown, so a long move is harmless from its first plot. The antenna's turn is kept apart from the sensor's period,
since scans that are skipped on the way lengthen only the period.

Radar cover is now kept by area. My first margin around a plot was 3 km. Wild fixes 3 to 5 km off the watched strip were then shown live, which gave three long doubles in six full storms.
With 6 km there were none.

Two more things turned out to be global. Clocks were anchored to the median of all sensors, and now to that of the sensors that have shared tracks. And a track's turn in the round of reviews
depended on how many others there were, so that a far coast changed the result of 7 in 1,500 small worlds. A turn by the number of the sensor's births cured that for 2% more time, and 4% at a cold start.
A turn by the tile of the birth cured it for nothing, since neighbours still share the cache, and was kept.

## Size

| option | why, or why not |
| --- | --- |
| Move each fix to the middle of its hull | A ship that only AIS reports would be shown 130 m from its reports. It does nothing for a ship that states no size. |
| Move each plot to the antenna, in the gate | It costs every comparison, and the offset must be known before it can be learnt. |
| **Let the echo have a track, and hide that as a part of the named one** | Each track stays true to its own reports, and a wrong guess ends when the two draw apart. The same serves a flight with two names. |

Only the last was built. Its cost is that a part's plots are listed on the hidden track.

| step | small worlds with a long double, % |
| --- | --- |
| 0.5.0 | 17.7 |
| Parts | 7.4 |
| Two plots that straddle a track become one | 5.0 |
| A pair that scans see now as one and now as two is doubted | 3.2 |
| With the other invariants, and with all of this confined to clear water | 2.5 |
| A young pair gets no benefit of the doubt | 1.8 |

**Wrong guesses.**

- I took "scans never saw the two together" for evidence, also when no scans were known. After a failover every close pair was doubted, and only 93% of a harbor was live.
- In a crowd, any three boats look like a hull and its ends. Tessaly fell from 99.3% live to 95.0%. A ship that states no size is now taken to be long only with at most two tracks within 300 m.
- I expected the misfit of two tracks to tell a split hull from two boats. It changed one world in 3,000, and was dropped.
- Doubting any boat that keeps within 32 m of another's stern did not cure the double in the real radar's sixth scene, which is made of wake. It cost 0.8 points of live tracks there, and was dropped.

**A trade-off.** In a crowd, a nameless track is doubted if a named neighbour gets clearly fewer plots than it does. That spares most long doubles of ships that state no size.
In three storms of 10,000 objects with no long ships, it costs 0.12 points of live tracks, and 0.8 in the harbor. Waiting until the named track is 6 s old, and for four scans, won none of that back.

What remains is mostly a hull that gives two plots in half of its scans, in its first seconds, which nothing tells from two boats.

## Times in 32 bits

Only `Detections` and a track's first watched moment could keep such a time for weeks. Both are now cut off at an hour. Trails, alarms and the index renew theirs at least every half hour,
stray plots are bounded by a full time, and the birth time in a row was already clamped to 49 days.
