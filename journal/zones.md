# Zones, and one alert for each occurrence

The watch could be called only by distress. Rules had to get the promises of a track: raised once, through takeovers, handoffs and merges, and from the moment that a zone's write is answered.

## Where zones live

They are in the controller's registry, as deflated JSON, with 64 million characters of their own. Coordinates packed to 1e-7 degrees would be about a quarter smaller, by arithmetic, but a client would not get back what it put.
10,000 zones of 4 to 5,000 vertices, about 400 on average, fit. 10,000 zones that all have 5,000 do not: that needs a store from which a node fetches only what it judges.

A node's copy of the registry lags. Waiting until the copy has spread was not enough, since a node that missed the news can take a shard over. So each shard commits a pledge, and its next worker waits for that edition.
The wait ends after 2 s, because reports outrank rules. A hold names the edition that began it, so a shard that is behind does not take an unknown rule for a deleted one.

## Geometry

JTS is flat. In degrees, edges are not the shortest way, and poles and the antimeridian each need a special case. Each figure is instead drawn on the gnomonic map around its own centre, where great circles are straight.
JTS's prepared geometry was left out for its memory, which I put at 180 bytes a vertex. One tree of runs of edges serves containment, distance and crossing.

## What the planted events found

`PlantedEventsTest` plays 33 stories at once, with a fault about every two seconds and a cell move every 0.4 s. With no faults, all were right at once. With eight seeds of faults, 15 of 264 were wrong.
In 13 of them the tracker's velocity had swung by up to 5 m/s for an update or two, though every fix stated the true one.

| cure | wrong by velocity |
| --- | --- |
| None | 13 |
| Ignore the velocity of one update whose error has leapt, and allow twice the noise | 6 |
| Smooth the velocity while the error is above its usual | 6 |
| Measure the swing itself, bounded by what the error can explain, and begin with a large one | 0 |

The third changed next to nothing. My guess is that the swings come with takeovers and handoffs, which also lose the usual error. The last needs no memory to be safe.
The other two stories are [the tracker's](bugs/broken-tracks-mislead-rules.md), which is open.

With 36 seeds, four alerts of pairs ended or came twice by one such swing, which only their raising had allowed for. And `dark` was missed, since its wait of 60 s for other shards began anew with each takeover; it is now 20 s.

The guess about the swings was wrong. A steady ship states the very same velocity each time, `StatedVelocity` halved its whole margin for one that may have frozen, and noise alone then belied it for a fix.
Sixty seeds also showed ships whose fixes passed to a stray track of their own identity, and one collision raised again as the two were abreast. With those mended, 90 seeds had no wrong story of 2,970; 60 of them had been read.

Three real nodes showed one more fault. `dark` came 30 s late after a kill, because a receiver's last fix was saved only with the next round, and its loss looked like an outage. It is now saved in the same record.

## Pairs

Ghosts reach a few hundred metres, and two ships close kilometres. Rows sent to neighbours would have put about 3 MB a second through the logs, by arithmetic, so tracks go in lossy bulletins.

`zones.FalseCalls` counts the alerts in an hour of New York's harbour (NOAA's AIS, one report a minute). It then plants 100 ships of each class, on straight courses into recorded ones.

| looks ahead | lasts | sea room | tugs may come alongside | false | missed: at rest | steady | manoeuvring |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 120 s | 20 s | none | no | 22 | | | |
| 90 s | 10 s | none | no | 15 | | | |
| **90 s** | **10 s** | **10 s** | **yes** | **11** | **0** | **0** | **34** |
| 90 s | 10 s | 20 s | yes | 19 | 0 | 0 | 22 |
| 70 s | 10 s | 30 s | yes | 16 | 0 | 0 | 18 |
| 60 s | 5 s | 20 s | yes | 11 | 0 | 0 | 23 |

The chosen row gives most planted collisions 70 s of warning, and the last only 40 s. The defaults were fitted to this one hour, so another harbour will have more false calls. Those that were looked at are mostly tugs, and ferries that head for a berth.
A ship that turns between reports a minute apart cannot be foreseen by straight lines, and a third of those collisions are missed.

## A storm

Three nodes and the client shared four busy cores. They imported the 10,000 zones below, 92 MB, in 55 s, with one 503 that was sent again. Two further zones were then put over 6,000 ships, and a node was killed and wiped amid the second storm.
Each zone gave exactly 6,000 alerts, and no report was refused. From a report to the stream, p99 was 461 and 253 ms, which misses the aim of 250. The preview counted 6,000 too.

## Cost

`zones.ZoneCost 1` times the rules alone over the full coast's 140,000 updates a second. These are three rounds of one run, on a busy machine.

| rules | µs an update |
| --- | --- |
| None | under 0.001 |
| 10,000 zones with `enter`, laid where the traffic is, so that a track enters six on average | 11.1, 10.3, 10.1 |
| `collision` over the whole coast | 8.2, 8.0, 4.3 |

The aim was 15% of the cluster's 6 to 13 µs, so it is missed about tenfold. Nothing has been profiled or tuned. The suspects are the search through a track's holds, which is quadratic in the zones that it is inside;
judging every near zone's rules at each update though nothing has changed; and a new `Target` for each track in each sweep. The simulator's ships do not avoid each other, so that run also had 22,000 tracks with a collision alert.

### Tuned

The same benchmark and seed, one round each on a busy core. It prints a digest of every alert's step, which for the zones is the same after all these.

| each added to the last | zones, µs | collisions, µs |
| --- | --- | --- |
| Before | 7.9 | 3.8, 4.5 |
| `Settling`: a zone that is done with a track is left alone until the track may have reached an edge; and `EdgeTree` in place of JTS's `STRtree` | 3.3, 3.0 | |
| A straight line, not the sum of both axes, as the bound on how far a track has moved; table keys compared without a chain of comparators | 2.3, 2.2 | |
| The sweep goes along the coast, in bands, and leaves out pairs that do not move against each other | | 2.9, 2.3, 2.2, 2.6 |

Of the suspects, only the second mattered. A third of the time was JTS's nearest neighbour, which allocates a queue of pairs for each question. The old sweep went northwards, across a coast that runs east.
Collisions' alerts differ by 0.5%, probably since the order of pairs decides which 20 a crowded track gets. A first form of `Settling` forgot the zones that were not done, and only the digest showed it.

The aim is still missed. What is left for zones is cache misses: a third in measuring distances again, and a quarter in finding or making a track's contact.

## Against PostGIS

`testing/benchmarks/zones/postgis.sql` joins each track's live updates into a line, and finds the zones that it meets. The two agree on 358,059 entries. 4,302 are ours alone and 94 are PostGIS's alone, by up to 2.4 km.
That was a fault of ours. JTS's `FacetSequenceTreeBuilder` puts the last edge of one path in six into two runs, which does no harm to distances, but spoils a count of crossings. `Figure` now cuts the runs itself.
The planted events had only squares and straight lines, so they could not show it.
After that, a twelfth of the tracks were judged again, and all 29,838 entries agreed. PostGIS took 135 µs for each of their updates, in one run on a busy core.
