# Suspicions, and what came of them

A suspicion that was shown to be a bug has [a file of its own](bugs/README.md). These are the others.

## Tried and not shown

- Among 50,000 zones, one alert of 48 once never came. An independent run got all of 2,900, and another all of 480 while a node was killed.
- A node that returns after a vouch stops once for each diverged log. In one run with four nodes it stopped once in all.
- Large packets that are lost on their way to a worker keep rows from it for good. The worker resigned after about 8 s, and the others then saved everything.
- Only 32 nameless endings are kept, so a closed call may return. Its closed alert still covers it (`DistressSignalsTest.aNamelessCallStaysClosedAfterManyOthers`).
- Before `finalize`, a drawn era has only 80 terms, so many elections could cross into another. A candidate there draws anew, and 60 simulations with 500 elections each broke nothing (`RewindSimulationTest.norIfAnEraOfThatTimeRunsOutOfTerms`).
- In random stories, a track showed an emergency and no alert bore its caller's identity. When that came again, the caller had resumed a track of an earlier story, which had coasted there, and which a supervisor had named otherwise.

## Read, and judged harmless

- A tag block that sticks, a time after a `TTM`'s checksum, a GPS with its own tag, 999.9 as an angle, a simulated `RMC`, an output's ended connections, an ETA with no hour and a wiped IMO number had all been fixed since they were noted.
- A radar's target number over 9,999 is counted as damaged. NMEA has no such number, and the skip is named.
- `feed --late` dates a sentence with no time by its arrival. There is no other time, and it now says so.
- A satellite feed's token holds a voyage against the coast's. That is the stated hold of names.
- `icao:` in capitals doubles an aircraft. The interface asks for lower case, and takes any other text as an identity of its own.
- The Java client cannot shelve, and does not pass on `last_known`. It names the missing shards.
- A repeated post can issue two tokens. Nobody has received the first one's secret, and `token list` shows it.
- A mistyped `admin_token_sha256` on the second node retires the right one. That cannot be told from a second replacement, and the same steps with a fresh token recover.
- While one shard's disks are full, every node's `/readyz` gives 503. The manual has load balancers use all nodes when none is ready, for the sake of distress.
- A read error in a compaction, and a backup that waits on a frozen node, look fixed by other changes. Neither was run.

## Seen, but not yet traced

- After 40 simulated outages of 36 s, four named tracks went 1 to 4 km off on their own late fixes, probably wild ones. In the two that were read, the name then passed to a new id.
- With a heap of 1 GB or less, a node near its limit of tracks ran out of memory in 2 runs of 4.
- Power cuts amid `add` or `drain` left `abandoned/` folders, though nothing was lost.
- Beside 200 readers of snapshots, a steady sender got 429 for two posts in five, under 0.7.0 too.
- After a vouch for old disks, a `track` filter gave 40 rows where a judge expected none, and playback listed 9 tracks outside their box.
- A call from a ship that was merged away can leave two tracks with its MMSI.
- `token restore` revived a token that had been revoked under 0.6.0, and restored tracks lack `identity_corrected`. Each was seen once.

## From reading, and not yet tried

- A checkpoint that fails to install ends the node with 70. It copies again after the restart.
- `add` copies settings and addresses from the folder's files, which may be older than the nodes' own.
- After all nodes boot from old disks with clocks that are behind, a newer disk can still outrank them.
- A returning node's old list of keys or removals could stop a rightful node.
- A reader that takes under about 4 KB a second may be cut off as if it took nothing.

## From the tests of 0.13.0's fixes

- `GET /v1/alerts` with `from` and `to` leaves no deed.
- Radar tracks abreast in a bend raised `collision` in 3 pairs of 3 in one run, and in none of 5 in another. With 40 m of error, a real collision in a turn was called in only 1 pair of 3.
- A named hull that gives two echoes and then loses one may stay live twice.
- In recorded runs with faults, two trails had gaps, playback differed five times, and a small sender was refused 24 times. `cot` once fell silent.
- Two of six later namesakes never got a call that was made in a mixed cluster.
- A beacon and a camera's nameless `man_overboard` at one spot give two tracks and two alerts.
- Playbacks of 600 aircraft took 9.7 s against 4.6 s before long legs were indexed, in one run.
- Before `finalize`, a moving casualty gets two nearly equal holds, and a blank AIS message 5 may make a node of 0.12.0 refuse a whole batch of names.

- A worker of 0.12.0 may drop an added shard's briefing. One trail had a gap of 24 s under short pauses.
- Passages may omit a slow reporter that the export has. Two marine radars with no tags that reconnect from one host may swap their sensors' names.
- Rewinds of several nodes have had no independent test since eras were made finer.
- In the console, a misspelt `rule` in an imported file is saved as a property like any other, and a shelving's own words count toward a note's 1,000 characters. *Silence* also covers an alert that sounds again within its 30 s, and a merged alert's open log says that it was closed.
- TAK may be told to cancel a casualty outside its box whose track is merged.
- After 30 s with no radar, a nameless casualty got a second track and could not be cancelled. An early cancellation with no position once ended a call though two namesakes were live by then.
- While S3 hangs and the audit table is full, new deeds lie on one node's disk. Alerts that expire in the archive may name no gap, and a lagging webhook may miss archived alerts after the archive is moved.
- A node of 0.12.0 that was down at `finalize` runs on, and says only that it is cut off. On a full disk, compacting may delete the saved repeats of names. An ASTERIX radar whose site comes by another socket may go unplaced.

## From the trials of 0.14.0's fixes

These were seen, and have no test yet.

- A large read of `/v1/history` takes 1.3 to 1.4 times as long as in 0.13.0: 210 and 234 ms against 160 and 169, for 5,071 tracks. The cause is [not in writing the reply](cost-of-a-request.md#reads-of-history); `PlaybackSearch.join` takes the most.
- Playback up to the present stops a ship at her last trail point, up to 300 m behind for one that reports once a minute.
- After a shard is wiped, a ship that had been handed to it is twice in playback, and a restore lists all earlier time as a gap.
- A flood of false distress under many sensors' names can delay the copies of real casualties' records.
- A report from a feed's outage can be stored twice if the feed is upgraded while a node still runs 0.13.0.
- A busy AIS link's first report takes 2.3 s, where it took 1.4. A link that delivers in batches takes 11 s.
- Around a node's death, a new alert of distress still waits 1.2 s for a twin within 500 m of a shard's edge, and a named one 0.5 s elsewhere.
- `token restore` still lets in a token that was revoked after the backup, unless it is named. Neither the backup nor a new cluster can know.
- The audit's drill no longer sends a lesser kind of emergency after a graver one. That sounds again, as the manual says, but its judge would call the acknowledgement lost.
- `real-coast` with 12,000 objects had three long doubles in four runs: two ships and an aircraft. None is traced.
- Since the rules for a ship's next fix, storms have more spells of over 10 s with an unconfirmed twin (2.5 to 2.75, and 3.25 to 4.5), and `overflights` has more spurious tracks (0.06 to 0.08%).
- `faults reboot-all` on three busy cores left 29.7% unsaved, against 16.8% on 0.13.0. That is one pair, and two pairs on seven cores were alike.
- CI still passes contention, occasional waits and lateness under faults. Only the yardstick sees those.

## From the redesigns of 0.14.0

These too have no test yet.

- In 400 small coasts with no aircraft and one stall each, eight false fast tracks were live, for up to 13 s. Six began in the first 11 s of the coast, when a radar's strays say too little of chance.
- `RandomOrdersTest`'s radar was once wrongly shifted by about 1,500 m, probably since its ships lie evenly spaced. A track then stayed 130 m off its ship.
- `new SimulatedCluster(12, 3, 3, 800)`, going by summaries, refuses a report for overload where none may be refused. It did so at 0bbe72dc too.
- `NarrowLinkTest.soDoLinksThatNarrowToAQuarter` passes on three seeds, but fails with summaries switched off. Two tests of the harbor's names and of closed water also cross their bounds with almost any change to the tracker.
- Real links at 40% of the need saved 30% where 34 is asked, and at 45%, 27 where 38 is. At 55% there were elections and many stalled connections.
- With the Java client, one pair of takeovers refused 11.8% of the next five seconds against 0.7% before the one deadline. A fix followed, and was not compared with the old build.
- A calm cluster's p99 to a screen rose from 73 to 125 ms in one pair, partly because frames now have a budget.
- The container's image has never been built.
- With six nodes on three cores, the return of a killed site made 1 to 2.5% of a run's reports over 3 s late, in two runs of two. In one, three nodes were called slow in turn, and handed their workers to the two that were still warming up.
- With three nodes and the audit on three cores, the cluster took two minutes to be timely after all nodes were killed. Meanwhile a raft was live twice for 10 s, a playback lacked a track, and a shelving was lost.
- The audit calls a shelving "not shown" if the alert became graver in the same record, and a 409 groundless if the alert had been merged into one of another kind.
- A ship at rest with a transponder and no echo, 40 m from a masked road, was drawn 400 m along it by the cars' plots, as unconfirmed.
- At 75c2e413, in seed 8 of `PlantedEventsTest`, a resting ship's error jumped from 1.4 to 10 m, and its speed read 8.3 m/s for one update. The rule `meet` now outlasts that, but the jump is not traced.
- With its default seed and 10,000 objects, `faults` once showed aircraft 5463 twice from second 14, with no fault. It [did not come back](doubles-of-0.14.0.md#wrong-guesses).
- `keepsEveryPromiseWhenStandbysGoBySummaries` once refused a report for overload. That went away with other changes, and was not traced.
- Since ids outlast an outage, the scenario `outage` switches ids 51 times an hour, for 43.
- With five mixed nodes and the audit on three cores, two calls each raised a second alert when they were repeated, and 36 actions on alerts were misjudged or mishandled. [Eight cores showed neither](second-redesigns-under-trial.md#not-settled).
- Opening 2,000 screens at once seems slower than on 0.13.0. The yardstick starts its clock only afterwards, so no figure shows it.
