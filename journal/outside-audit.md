# A second check, written apart

**Problem.** The checker and the simulator were written beside the system, share its client library, and gave the traffic
that the tracker was tuned on. A mistake common to both sides would pass.

**Choice.** `audit/` was written from the documents alone, in another language, over JSON, with traffic of its own.

| decision | why |
| --- | --- |
| Record first, judge later | A record can be judged again after a judge is corrected, and a breach can be planted in one. |
| Small scenes of known truth, and the simulator only as load | Python cannot parse a storm's stream. Readers drop the storm's lines by a byte match on latitude, and keep a sample. |
| Scenes on the equator and on multiples of 45° of longitude | These are cell edges at every level, so no cell geometry is needed to cross one. |
| Duplicates by lineage, not by distance | It needs no radius, and works for ships and aircraft alike. The price: a false track that hops between ships in a crowd counts against the ship that fed it most. |
| Clients that stay connected to a frozen node | What a node says on waking is where fencing would fail. |

**What it found.**

| finding | outcome |
| --- | --- |
| A view that was open on a node frozen for 70 s sent `gone`, and then a version that it had sent before. Two runs of two. | Fixed; later runs, with freezes of 70 and 125 s, were clean. |
| Five idle nodes on under one core never became ready in 150 s: each new leader resigned after 1.2 s. | The timeouts now back off. |
| With 140 random mixes of sensors in place of the fixed scenes, 560 objects gave 3 and 4 duplicates in two minutes, mostly where an identity came with poor fixes. An aircraft in a steady 1.5 g turn never went live. | The aircraft is shown now. The duplicates are not gone: four mixes then gave 0 to 6 each, most in an object's first 25 s. |

**Wrong guess.** I expected losses around empty and stale disks, and found none. Both broken promises were in places that
no disk fault reaches. The fixed scenes, which state their errors honestly, were also too kind: only random mixes broke the
fourth promise repeatably.

**Tokens and limits, by hand** (6296bb8, three idle nodes, two runs). Roles, held names, revoking with every node up, and the
limits on a request's size were as documented; holds and revocations outlived killing every node. One claim in
[security](../docs/security.md) was not: a node that was frozen while a token was revoked honoured it just after waking. In two
wakings of five it answered `/v1/tracks` with 200. In one of those it showed a track born after the revocation, and saved a
revoked sensor's report. The one time that it was timed, 401 followed within 0.14 s. The audit itself does not check tokens.

**A frozen node that vanished.** One run under the full storm stopped because a frozen node was gone, and its record is lost.
Three more (a534d43, seeds 131508, 133089 and 134180) kept every promise and lost no node, so the cause is unknown. Only
SIGKILL ends a frozen process. `cluster` sends it, and logs nothing, 10 s after it is itself told to stop: that gives the same
symptom, but so would the kernel or another user. The audit now records each signal and exit.

In the third run `cluster` took 38 s to stop after its nodes were long dead. The likely cause is `Process.onExit()`, which
waits for whatever has the dead child's process id now. The ids had wrapped past its children's 20 s before.

**Upgrading from 0.1.0 to a534d43 under the storm.** Two runs, with 35 s between nodes and with none, kept every promise, at a
p99 of 0.05 and 0.07 s. Tokens, names and all 31,263 sampled points of final minutes were unchanged, also after every node was
killed and one emptied. In minutes that were still open, a track's last point on a shard was replaced by a later one, as designed.

**Revoking during a freeze, again.** At a534d43 a node frozen for under 1.5 s did not notice, and honoured the token in 8 wakings
of 14. At 4ff5777, where revoking waits 3 s, it did so in none of 24. But a stream that was already open still carried a report
sent after the revocation, just before it was cut: in 5 wakings of 34, and then in 1 of 24.

**Before 0.2.0** (ceb987a, three nodes, the full storm). Times with no majority, and 15 s after them, are left out.

| run | saved | p99 | verdict |
| --- | --- | --- | --- |
| One machine, every fault (seed 138570) | 439,770 | 1.28 s | All kept. |
| Upgrade from 0.1.0 (138596) | 357,737 | 0.06 s | All kept. |
| Separate machines with TLS: partitions, also one-way, a freeze, power cuts of one and of all (139122) | 375,406 | 2.64 s | **The first promise was judged broken**, by the audit's own fault. |
| The same, with that fault corrected | 375,452 | 8.66 s | **The third promise was broken:** 12% took over 3 s. |

In the third run, two readers waited on dead connections from the last power cut to the end, and so lacked all that followed.
A third had hung in the same way after the earlier cut. The steady and roaming streams had everything. Readers now use TCP keepalive.

In the fourth, while one node was frozen, the streams from a second fell up to 10.6 s behind. Answers and the third node's stream
stayed within 2.5 s. The same node's streams had lagged by 3.4 s in the third run. The likely cause, not proven, is the tunnel
between those machines: the node was sending two or three JSON streams of about 280 Mbit/s each. On loopback with TLS, one node kept up with four.
Two other pairs of such machines later carried 1,096 and 4,700 Mbit/s over three plain TCP connections, so a slow link is plausible.

A revoked token got nothing in 96 wakings, on open streams too, nor from a node that was cut off, frozen or restarted in ten tries on separate machines.

After one more fix to the tracker (7cbe549), the run on one machine was repeated with seed 140199. All promises were kept, with 416,433
reports saved and a p99 of 1.28 s.

**The slow streams were the links.** The same audit (seed 139122, TLS, four machines of 8 cores) was repeated while sampling threads and
sockets. The fault plan was rebuilt from the earlier run's record. From the client, plain TCP to two of the nodes carried 500 to
600 Mbit/s on one connection and 545 to 1,100 on three; to the third, 2,600 and more. Each reader wants 290, and up to five meet at a node.

The lagging streams had 3 to 4 MB in the node's send queue and next to nothing in the reader's, and their rates added up to the link's.
During the freeze the node was about three-quarters idle, and neither its threads nor the readers used over 40% of a core. Over the fast link, one node
fed eight plain readers (2,322 Mbit/s) without lag. So the audit asked these links for more than they carry, and the product had no way to
send less JSON. Now it [has](update-stream.md#slow-links), and the remote audit's readers ask for it. Its limits, workload and judges are unchanged.

| run | saved | p99 | verdict |
| --- | --- | --- | --- |
| 0.2.0, plain | 375,339 | 27.45 s | **The third promise was broken:** 33% took over 3 s. Every full stream had every saved report. |
| Compressed, on the same machines | 375,445 | 1.29 s | All kept; the slowest took 2.16 s. |
| The same, with each link to the client held to 500 Mbit/s and a 5 ms round trip | 375,233 | 1.31 s | All kept; 2.06 s. |
| As the last, with each node also held to 1,000 Mbit/s in all; 130 s, and only the freeze | 110,575 | 1.32 s | All kept; 2.04 s. |

As before, the power cut of all nodes is left out: 28 s from the cut, in which service returned after 14 to 18 s. With it left in, the
second and third runs have 3% over 3 s. The fourth asked whether traffic between nodes starves the streams. The woken node's catching
up filled both peers' links for 6 s, and their streams stayed within 2.1 s. The machines ran no systemd, so the unit was not tried.

**Before 0.3.0** (1fcc864, three nodes, the full storm). Each was run once.

| run | saved | p99 | verdict |
| --- | --- | --- | --- |
| One machine, every fault (seed 148499) | 445,292 | 1.29 s | All kept. |
| Upgrade from 0.2.0, with 35 s between nodes (149164) | 255,714 | 0.08 s | All kept. |
| Separate machines with TLS, compressed, the same faults as above (149177) | 374,979 | 1.31 s | All kept, with the same 28 s left out. |

With the power cut of all nodes left in, the last has a p99 of 13.73 s, and 3.9% over 3 s. All of those were sent between 1 s before
the cut and 27 s after it. Saving resumed 19.5 s after the cut. The links to the client carried 530 to 790 Mbit/s.
On that cluster, a compressed stream was 18% of its plain size. Two throttled readers got `behind_ms`, and two that kept up did not.

**Compressed readers, reviewed** (cdbbc23). Limits, timing, workload and judges are unchanged, and a batch is timed after it is inflated.
A stream cut at any byte gives only whole, correct lines. But `remote` now puts a fifth of the load on the links, and `local` never
reads gzip. An endless stream never reaches its checksum, so about half of single flipped bits raised no `zlib.error`. A second gzip
member would be dropped without an error. The audit does not judge `behind_ms`, or record whether a reply was compressed.

**Anchorages, against 0.2.0.** `harbor-watch track` was given 300 s of 225 ships, 45 m apart, under three radars. Hulls never shared a plot.
Half had transponders, which reported every 60 s at anchor. A ship counts as shown if a live track is within 25 m. An identity is
misplaced if its live track is over 35 m from its ship for more than 11 s. The rows are for seeds 7301 to 7306.

| case | figure | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- |
| 20 ships leave between the rows, at 3 m/s | misplaced identities, in all | 4 | **23** |
| The same, with no transponders | shown | 98.8 to 99.3% | **98.0 to 98.5%** |
| 20 ships arrive | misplaced identities, in all | 4 | **11** |
| Each yaws 12 m to either side | misplaced identities, in all | 10 | 9 |
| All swing on a 30 m radius, once in 4 minutes | shown | 78 to 89% | 77 to 82% |

So 0.3.0 is worse where ships move through a crowd. In one case, the identity of a ship at anchor left with a departing ship, and stayed
wrong for 103 s. Other cases had only seed 7301. Both versions showed 100% of a still anchorage, also on the antimeridian and after one
radar stopped. Both showed about 90% when two of the radars covered only half, 78% when each covered a different half, and 86% as the tide
turned. 0.3.0 followed dragging ships better. In 48 runs of each version, no ship had two tracks by lineage for over 11 s, or over 9 s in 0.3.0.

After one more change to the tracker (ce00b82), the run on one machine was repeated with seed 150164. All promises were kept, with 476,941
reports saved and a p99 of 1.37 s. One cell move was refused with 409. The first three anchorage rows became 24, 98.0 to 98.5%, and 13.

A second run of ce00b82 (seed 412471135, on a shared machine) **broke the fourth promise** once, and kept the others, at a p99 of 1.29 s.
After every node was killed, a coasting track in the harbor was merged with a young one 200 m away, and kept its identity there for 23 s.
The likely cause is the rule that joins a track split by a noisy sensor, which reached over nearer ships; a test of two ships side by side
failed in the same way. Commit 289f019 bars that, and pairs a named ship with the berth of its last fix. Misplaced identities in the two
anchorage cases are then 4 and 4, as in 0.2.0.

On 289f019, that seed kept all five promises, with 430,366 reports saved and a p99 of 1.86 s. Timing differs between runs, so this is no exact
replay. The slowest report took 15.8 s, while the test suite shared the machine; the cause was not traced.

**Following the manuals before 0.4.0.** From a fresh clone and the archives, with each node in a network namespace of its own and TLS on.

| tried | result |
| --- | --- |
| 0.3.0 to 0.4.0, one node at a time, under 0.3.0's `check` (2,000 objects, seed 3301) | No promise broken, p99 126 ms. Either release's `revoke` worked on either release's node. `status` could not tell the releases apart, and now can. |
| Four nodes split two and two | The part without the controller answered 503 and cut its stream, `revoke` exited with 3, and all gave 401 after the heal. |
| Seven nodes, four of them apart from the controller | Those saved a revoked token's report, and `revoke` exited with 3. With three apart, they answered 503. |
| Replacing the founding token | The obvious redirection emptied the only admin token. The manual now gives the commands, and a way back. |
| GDAL against the cluster's own certificates | It failed as written; the manual lacked `CURL_CA_BUNDLE`. |
| The unit, under Debian 12's systemd in an emulated machine, on one node | It installed, upgraded, restarted after SIGKILL and came back after a reboot with its tokens. curl reached it; `status` timed out there, where a start took five minutes. |

Grafana could not be installed, so the dashboard is still checked only against Prometheus.

**Auditing 0.4.0.** Each run had a full storm, but for the upgrade's 3,000 objects.

| commit | where | seed | result |
| --- | --- | --- | --- |
| 51725d4 | One machine, 15 faults | 771943 | All five kept, p99 1.29 s |
| 51725d4 | A rolling upgrade from 0.3.0 | 771944 | All five kept, p99 0.26 s |
| 51725d4 | Separate machines, with partitions and power cuts | 774031 | All five kept, p99 1.31 s, leaving out 28 s for the cut of all nodes. With that, 3.7% took over 3 s. |
| 2ef79c0 | One machine, in memory | 823447 | **The fourth broken once**, for 10.6 s, in the harbor after every node was killed. The others kept, and all five by 0.3.0. |
| bdc7c9c | One machine, 15 faults | 493312 | All five kept, p99 1.29 s |

The slowest reports, of 10 to 22 s, are those acknowledged just before every node goes down. These checks also found that a
[new gateway could latch shut](overload-earlier.md#why-it-was-taken-out), which the audit itself cannot see: it does not judge whether a 429 was needed.

**Auditing 0.5.0.** The audit now also judges reads by id, observations read back field by field, and trails across an upgrade and a restore.
New faults cut one kind of link, slow a node's links or CPU, and set clocks wrong. Each run was made once, on three nodes. "Saved" counts the audit's own
reports; a full storm adds 50 to 67 million. The one machine had 32 cores and other work, at a load of 20 to 90.

| commit | run (seed) | storm | saved | p99 | broken |
| --- | --- | --- | --- | --- | --- |
| e3cb1b1 | `crashes` (178334) | 10,000 | 464,352 | 1.47 s | 4: 1,358 doubles, with ships as beacons |
| 49cc6e1 | `ailments` (178502) | 3,000 | 354,917 | 1.32 s | 4: 464, the same |
| 49cc6e1 | Upgrade and restore (178502) | 1,000 | 154,993 | 0.30 s | 4: 403, the same |
| af52981 | Six faults, three of them outages (179074) | 3,000 | 154,690 | 1.01 s | 4: three doubles of 11 to 22 s, from a false bias |
| 0fe0ef0 | The same, with two more outages | 3,000 | 231,844 | 0.20 s | 4: one raft |
| 60271d4 | Upgrade and `ailments` (179522) | full | 364,380 | 0.74 s | None |
| a92c6a7 | `crashes` (179945) | full | 457,228 | 2.99 s | 4: one raft |
| 56674f5 | Upgrade and `ailments` (180970), beside the next run | full | 392,194 | 6.97 s | **3: 3.1% over 3 s** |
| 56674f5 | `crashes` (180970) | full | 474,226 | 24.15 s | **3: 11.6% over 3 s.** 4: one raft |
| 63157cb | Separate machines (180849) | full | 332,132 | 24.46 s | **3: 69% over 3 s.** 1: readers had not finished. 4: three ships and a raft |

The separate machines were three of 4 cores and a client of 8, with TLS and gzip. The faults were a full and a one-way partition, each port blocked, a slow link,
a clock an hour ahead beside a freeze, and power cuts of one node and of all, for which 28 s are left out. No run found a saved observation lost, applied twice or
read back changed, a version or a read by id that went back, a changed trail, or a replaced worker that published.

*Readers catch up too slowly.* On the separate machines, answers mostly took 0.1 to 0.3 s, but a reader that had once fallen behind stayed behind. 0.4.0 was
then given the same machines, seed and first three faults. These are the steady reader's median lags, in steps of 10 s from the first partition:

| version | lag in seconds |
| --- | --- |
| 0.4.0 | 0.2, 0.2, 0.2, 0.2, 0.2, 2.7, 3.1, 0.2, 0.2 |
| 63157cb | 1.1, 9.6, 18.2, 22.1, 18.8, 19.1, 21.4, 21.6, 23.6 |

The roaming reader ended 217 s behind. Four readers had not reached the end when the audit stopped, which the first judge counts as 198,166 reports missing from a stream.
The other two had all of them, no stream skipped a version, and all were read back. The likely cause, not proven, is that catching up gives way to observations (03dd942).
On one machine the slow stretches came mostly where nodes were restarted one after another, and readers then needed about 30 s to catch up.
0.4.0 broke the third promise in its run too, with 11% over 3 s, and the new judge caught seven of its reads by id going back.

*A false bias.* After a freeze of all nodes, one sensor's reports went to the track of the next ship, 500 m away, for over 80 s. ea9d104 fixed that, and no later run had a double in that scene.

*Beacons.* The audit's ships had MMSIs that begin with 970, which 0.5.0 treats as beacons that take no radar plots. So each was shown twice. The ships now have ordinary numbers,
and a scene of nine rafts keeps the case. Since 60271d4 hides a raft's radar track, four runs of five have had one raft doubled once.

*Changes to the audit.* While a node is made slow, latency is that of the last reader at the other nodes, since a client must leave a slow one. In the first run of `ailments`, the slow link
hit two nodes by mistake, and cut links were timed in that way too. Both were corrected before the full-size runs.

**The audit repeated, after the fix to catching up** (29cc4aa). Each run was made once, on three nodes, and the four ran side by side on machines of their own.

| run (seed) | storm | saved | p99 | broken |
| --- | --- | --- | --- | --- |
| Separate machines (610600) | full | 382,228 | 1.25 s | 4: one raft |
| Upgrade from 0.4.0, wrong clocks, a restore (610604) | 20,000 | 224,579 | 0.59 s | One point of one trail changed |
| One machine of 8 cores: links, slow nodes, kills (610605) | 20,000 | 217,322 | 0.39 s | 4: two rafts |
| The same: bad disks, long freezes, outages (610606) | 20,000 | 348,203 | 1.28 s | None |

The separate machines had the shape and the faults of the run before, and also a disk held to 20 operations a second and a clock an hour behind. The third promise is kept again:
70 reports took over 3 s, all as a link became slow. With the power cut of all nodes left in, 1.2% did. A reader that stayed with a hurt node was up to 22 s behind,
and caught up each time. They were other machines than before, so the old fault was not shown on them.

*The rafts* were doubled on an idle cluster too. A raft drifts at 1 m/s under a radar with errors of 20 m. Its radar track settled on being at rest, claimed an error of 6 m, and fell
30 m behind the beacon, so it no longer counted as close to it. Commit 730f549 keeps doubting such a track. Given that scene alone for 400 s, `harbor-watch track` doubled a raft
for 3 of 30 new seeds before, and for none after.

*The trail* had two points for the moment of a handoff, one from each shard and 0.6 m apart. 0.4.0 gave whichever came first, and 0.5.0 chooses by place. That is
meant, and is in the changelog. The judge was left as it is, so it will name such a point in some upgrades.

**Closing gaps before the work on speed.** That work rewrites the binary formats, the stores' indexes and the HTTP layer, none of which the audit reached. Now half of its requests are binary,
samples of the binary stream must equal the JSON streams, observations are read back by track and by identity, and revoked tokens are tried at every node. One machine can also be partitioned.
The first two runs reported 416 observations that were never sent. That was the audit's own fault: the storm has ships with the same MMSIs, so reads by identity now name a box.

*An upgrade to cda8c6f* (seed 215007, 1,000 objects), followed by cell moves, an empty disk and a kill of every node, **broke two checks.**

- 22 trails of minutes that 0.4.0 had written changed: 21 by 0.1 m/s of velocity, and one gained a point. They were still unchanged just after the upgrade. The same run on 29cc4aa
  was clean, and so was cda8c6f with no upgrade. The likely cause, not proven, is that old records are replayed with the rounding that came with ad8310e.
- Eight reads by id went back, all of one track that had been demoted, had changed shard and had ended under 0.4.0. That release probably never stored its last two updates.

**The earlier changes to tests, reviewed.**

| change | verdict |
| --- | --- |
| Latency beside a slow node (cd58261, ff8e1ba, 4733ac7) | Sound. It applies only to faults that were new, takes the slower of the other readers, and counts a missing report as slow. The two corrections made it stricter, or hit the intended node. |
| Ordinary MMSIs for the audit's ships (dce671c, 0fe0ef0) | It removed a failing workload, but one that asked beacons to behave as ships. The rafts put the case back and went on failing, and an allowance left the judge. No test now has beacons at a harbor's density. |
| `CellMapTest` lost its refusal of a cell above the base level (8d38850) | Right, since such cells are now valid, and the random moves cover them. But the refusal that users meet, in `AdminEndpoints`, has no test. |
| `ControllerTest` | As strict. No assertion went, and one case was added. Its reports are now pushed, and asking for one fails the test. |
| `BalancerTest` (03e6aa5) | The two changed cases keep their limits, and one gains two assertions. The time to gather grew from 20 to 50 s by design. |

**Auditing the work on speed.** Each commit was read as it landed, the log's against the source of Ratis 3.3.0. Nothing was found that loses an entry or commits one too early.

| found by reading | outcome |
| --- | --- |
| The Java client brought lapsed closed areas back whenever a request was under way, and so refused reports on an idle cluster. A test showed it. | Fixed in 282911b. |
| Ratis's applying thread would wait for ever for an entry that had been cut ahead of it. | Fixed in 8eb0c40. |

The log and peer ports were each sent about 270 malformed greetings under the new TLS code. The node lived, and refused a caller with no certificate.
The upgrade that had changed 22 trails was run again on 44b7ea2 with its seed, and changed none.

A part with five copies is new, since those commit by another path. Five machines lose power two at a time, and are split two from three. Then a sixth joins,
one is drained and returns, and the sixth is removed, each with a power cut or a freeze in the middle. Last, all lose power. Each run was made once.

| commit | run (seed) | storm | saved | p99 | broken |
| --- | --- | --- | --- | --- | --- |
| a174a47 | Five machines of 3 cores (613001) | 10,000 | 347,846 | 1.36 s | None |
| 0f6cb3c | Three separate machines (637100) | full | 377,430 | 13.91 s | **3: 9.6% over 3 s** |
| 0f6cb3c | Five machines of 2 cores (637113) | 10,000 | 343,656 | 3.40 s | **3: 1.5% over 3 s** |
| 0f6cb3c | Upgrade from 0.4.0, wrong clocks, a restore (637104) | 20,000 | 272,663 | 0.25 s | None |
| 0f6cb3c | One machine: links, slow nodes, kills (637105) | 20,000 | 230,910 | 0.46 s | None |
| 0f6cb3c | One machine: bad disks, long freezes, outages (637106) | 20,000 | 366,646 | 1.29 s | None |

*Readers that stayed behind.* On the three machines, a flush came while one node was cut off, and the JSON readers met at a second. Its host was taking 8% of its time, and it was 5 to 16% idle.
Its streams fell 12 s behind and stayed there for 30 s, while the third node's were on time. A reader that is behind is encoded and compressed for itself. Measured there afterwards, one got
450,000 lines a second and four got 240,000 to 370,000 each, and the storm brings 150,000. I suspected the new log, which kept fewer entries in memory. But on one node, catching up cost
3.1 to 4.9 µs a line, against 3.9 to 5.4 at 29cc4aa. So the limit is probably old. Since 78010f8 a log that is being read keeps its entries longer, and since 501be1b readers that are behind share their encoding.

*Handovers that failed.* On the five machines, two thirds of the slow reports came during the removal, beside a dead node. A leader that was asked to hand over resigned first, and Ratis refuses a
handover while the members change. One shard had five leaders in 5 s, and none for up to 2 s at a time. 78010f8 refuses such a request without resigning. Most of the other slow reports were sent just before all lost power.

**The last audit of 0.5.0** (de481b5). It had the same shapes and faults, with new seeds, and each run was made once. The third promise was broken in two runs, and every other check held in all five.

| run (seed) | storm | saved | p99 | broken |
| --- | --- | --- | --- | --- |
| Three separate machines (720200) | full | 382,237 | 6.14 s | **3: 3.8% over 3 s** |
| Five machines of 2 cores (720213) | 10,000 | 344,917 | 3.29 s | **3: 1.3% over 3 s** |
| Upgrade from 0.4.0, wrong clocks, a restore (720204) | 20,000 | 267,057 | 0.65 s | None |
| One machine: links, slow nodes, kills (720205) | 20,000 | 248,315 | 1.27 s | None |
| One machine: bad disks, long freezes, outages (720206) | 20,000 | 360,856 | 1.28 s | None |

*The three machines* broke it at the same point as before, the flush during a one-way partition. The steady reader moved to a node whose host was taking 6 to 31% of its time, and which had just been judged slow.
That node was then judged well and given three workers. Its streams fell 6 s behind, and now caught up within 20 s. The other survivor's were 2 s behind at most, so a client that went by `behind_ms` could have
moved; the audit's moves only on silence. Another 1,570 reports took up to 3.8 s shortly before all nodes lost power, and were not traced. 29cc4aa kept the promise under these faults, on other machines.

*The five machines* were mostly 60 to 85% busy, and passed their workers round. A node called itself slow 36 times, against 8 at 0f6cb3c, and 135 logs were handed over for that or for being cut off, against 13. The likely cause, not proven, is 32b2125:
a node whose workers wait for a core gives them all up, its neighbours are then short, and it takes them back after 11 s. Nine in ten of the slow reports came in the 40 s after a power cut in the middle of the removal, which
took 58 s. Some took 20 s, and were not traced further. The one run on machines of 3 cores kept the promise, but came before that commit.

**The audit repeated, once a node that is only short of CPU kept its workers** (86a879b). It had the same shapes and limits, with new seeds, and each run was made once. The five machines' faults
had not been written down, so they were rebuilt from the logs of the last two runs; a restart may differ by a few seconds. Four runs kept every check. The five machines failed one.

| run (seed) | storm | saved | p99 | broken |
| --- | --- | --- | --- | --- |
| Three separate machines (750300) | full | 377,089 | 2.53 s | None |
| Five machines of 2 cores (750313) | 10,000 | 344,330 | 2.89 s | **1: 26,043 reports missing from one stream** |
| Upgrade from 0.4.0, wrong clocks, a restore (750304) | 20,000 | 294,012 | 0.33 s | None |
| One machine: links, slow nodes, kills (750305) | 20,000 | 242,677 | 0.57 s | None |
| One machine: bad disks, long freezes, outages (750306) | 20,000 | 368,219 | 1.28 s | None |

*The missing reports* were late, not lost. The reader that stays with node 1 came back 32 s behind from that node's power cut during the removal, and then all nodes lost power. It fell to 56 s behind,
and was still 40 s behind when the audit stopped. In each of the 12 shards, what it had read was exactly the beginning of what the reader at node 3 read. No other stream missed a report, and all were read back.
The verdict stands, since the reader did not catch up in the minute that it had. The five nodes were about 90% busy, as measured once soon after the last cut.

That run's streams also carried 1,000,596 updates, against 362,888 at de481b5 for as many reports, and one unconfirmed track reached version 8,270. That probably slowed the reader. Its cause was not traced, and the record was not kept.

*The workers stayed put.* On the five machines a node called itself slow 7 times, against 36, and 5 logs were handed over for that or for being cut off, against 135. On the three machines the counts were 5 and 10, against 5 and 7.

The third promise was kept narrowly in both runs on separate machines. Nothing was changed for the JSON readers that broke it on three, and these were other machines, so one pass does not show that fault gone.

**Tests that the work on speed changed.** Thirty test classes changed. These four are looser; the rest are as strict, or stricter.

| test | what it now allows | why |
| --- | --- | --- |
| `CensusTest`, a ship that vanishes (15bcf87) | Ten of 24 layouts may miss the 10 s, up to 30 s. Each of three had to meet it. | One layout in four missed it before, too. |
| `CensusTest`, a cold start (a174a47) | The 3% that are not live is a mean over 24 layouts, and no single layout has a limit. The other bound went from 1% each to a mean of 0.5%. | The old limits failed on 46 of 200 seeds. |
| `RewoundShard` in the simulation (2d54a10) | It waits until no track is crossing an edge before it rewinds. | That case is a stated limit. |
| `BalancerTest` (03e6aa5) | Gathering may take 50 s, where it had 20. | It is slower by design. |

**Auditing 0.6.0.** The audit gained a flood from a plain client, a supervisor, a sensor that reuses its `seq`, two live feeds, a client that keeps replicas moving, and
a start of the older release on upgraded folders. It now makes twelve checks. One machine means 8 cores. Separate machines have 4 cores each, with TLS and a client of 8.
A power cut also clears `/dev/shm`, as a reboot does. For a cut of all nodes 28 s are left out, as before. Each run was made once.

*Our own Raft, before it replaced Ratis.* Three machines grow to six and lose one, while each node in turn is drained and let back. Meanwhile they lose power
one, two and all at a time, and are partitioned, also one way. The first two runs were of the branch that became 093597e.

| run (seed) | changes of members | faults inside a move | saved | p99 | broken |
| --- | --- | --- | --- | --- | --- |
| The audit as it was (860101) | 553 | 9 of 13 | 415,326 | 1.30 s | None. With the two cuts of all nodes left in, p99 was 9.97 s. |
| With the new clients (860202) | 451 | 8 of 9 | 349,945 | 0.91 s | Four distress reports got 429, under the old admission. |
| 3f499a2 (860501) | 496 | 8 of 9 | 343,292 | 1.25 s | None |

I had expected moves to last long enough for a timetable to hit them. One takes about half a second, and the first run's cut missed the removal. Since then each
fault waits until `mover.jsonl` shows a move under way.

*What the other runs found.*

| finding | outcome |
| --- | --- |
| With workers moving, up to half of the harbor's ships turned unconfirmed again and again: 85% were live, against 100% before fb04799. | Fixed by 5faeffd; 98 to 99% since. |
| In a flood, the screen had 2.3 tracks for each ship, the extra ones unconfirmed. A scan that came after later ones, 13 ms apart, was refused by every track. | Fixed by 3f499a2; 1.004 since. |
| Under the old admission, 13 beacon fixes in the middle of large bodies got 429. | None has on four cores since 9efbbea. |
| Three nodes on two cores stalled in the flood (860404). 96% of requests had no verdict in 3 s, and streams stood for 55 s. Distress got 429, and repeats of saved reports were refused. | At 195287c the last two were gone, but 90% had no verdict, and 13 ships were doubled afterwards. |
| When the flood met a full storm's flush on three machines (860502), compressed streams fell 8 s behind at every node, and 8% of the run's reports took over 3 s. The nodes' send queues were mostly empty, and the readers used half a core each. | 4b0ea7b did not cure it; see below. |
| Two ships in the harbor were doubled, 45 s after all four nodes of one machine were killed (860503). | Counted, and not traced. |
| A feed of 0.5.0 that ran through an upgrade gave up 18 reports as `unknown`, in one run of two, and 126 in the last audit. | That release's known fault. A feed that was restarted as 0.6.0 on the old spool lost none. |
| Two different reports with one `seq`, 3 s apart, were both saved, where the manual's draft said that one is refused. | The answers were true; the 8 s are fixed windows. |

The two-core runs also had 8 and 10 snapshots that lacked a live track. The judge assumes that no read is over 20 s ahead of every stream, and these streams were 40 to 55 s late.
Given the true lag it finds none, so those reads were right. The limit stays.

*The new checks were wrong four times.* They took the flood's unrecorded ships for invented reports, and two different reports under one id for one applied twice.
They did not let a feed name `overload` for a report that it gave up at 30 s, and they killed a feed that had not yet started to read. Each correction allows only that case.

**The last audit of 0.6.0** (15096a1). Each run was made once. The two that had failed before kept their seeds, and the others had new ones. No run found a saved report lost or
applied twice, a wrong answer, a refused distress report, or an object with two live tracks for over 10 s. The third promise was broken in two.

| run (seed) | storm | saved | p99 | broken |
| --- | --- | --- | --- | --- |
| One machine: 15 crashes, freezes and bad disks (870001) | 20,000 | 493,835 | 1.29 s | None |
| One machine: upgrade from 0.5.0 with live feeds, going back, a restore (870002) | 20,000 | 224,707 | 0.17 s | None |
| One machine: slow links, slow nodes, wrong clocks (870004) | 20,000 | 150,998 | 0.57 s | None |
| One machine: 143 moves of replicas, with partitions and kills (870005) | 10,000 | 144,904 | 1.27 s | None |
| A flood, with three nodes on four cores (870003) | 10,000 | 118,240 | 0.39 s | None, but nothing was refused, so it did not overload them. |
| A flood, with three nodes on two cores (860404) | 3,000 | 97,596 | 2.74 s | **3: 2.5% of the flood's requests had no verdict in 3 s** |
| Three to six machines: 252 moves, and all nine power cuts and partitions inside one (870006) | 20,000 | 344,198 | 1.33 s | None |
| Three machines: a flood during the storm's flush, then partitions and power cuts (860502) | full | 362,392 | 10.89 s | **3: 10.7% over 3 s** |

*On two cores* the stall is gone since a22a8a2. Two thirds of the flood were refused, what was saved had a p99 of 1.79 s, every ship stayed on the screen, and refusals ended 0.4 s after it.
The cluster's first seconds under load still had reports that took up to 8.6 s.

*On three machines* all but 527 of the 36,042 slow reports came in the 30 s after the flood met the flush, when the cluster was offered about 850,000 reports a second. Those 527 took up to 3.8 s, in a one-way partition.
The compressed JSON streams lagged in all six tries of this flood, three of them after 4b0ea7b, by 7 to 13 s at the worst node. The cause is not proven. The nodes were 16 to 38% idle with short send queues, and admission
does not count a reader's lag. But the client's machine was only 8 to 32% idle, so it may have added to the lag. The next step is to run the readers on a machine of their own, and to record `behind_ms`.

**The last check of 0.13.0** (6beb6cbf) was made by someone who wrote none of it, on three nodes with shared cores. No run lost a saved report or applied one twice. A second recorder, which shares no code with the product, caught 34 of 36 planted faults, and the other two once they were planted on other rows.

| run | saved | p99 | flagged |
| --- | --- | --- | --- |
| The audit, storm 2,000: an upgrade from 0.12.0, kills, pauses, moves, a partition, a restore | 283,953 | 0.64 s | Four lone cancellations left no alert before the first node was replaced. |
| The second recorder, 2,000 a second: kills, a wipe, pauses, cuts | 416,596 | 1.02 s | An overtaken shelving was refused, as documented. |
| The audit, storm 8,000, with an archive: those faults, an old disk, and all nodes killed | 222,790 | 1.28 s outside the outage | [An id passed to a neighbour](bugs/id-passes-to-neighbour-after-a-gap.md) after a pause. |
| 919 random stories of distress, the last 232 on c1c1ea80 | | | Twelve documented doubts. |

It also found [a doubled note](bugs/old-note-repeated-after-upgrade.md), whose fix came after it. It did not try the full load, floods, power cuts, clocks, sign-in, the console or the outputs.
