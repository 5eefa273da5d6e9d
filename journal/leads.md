# Suspicions, and what came of them

A suspicion that was shown to be a bug has [a file of its own](bugs/README.md). These are the others.

## Tried and not shown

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
- A flood of false distress under many sensors' names can delay the copies of real casualties' records.
- Around a node's death, a new alert of distress still waits 1.2 s for a twin within 500 m of a shard's edge, and a named one 0.5 s elsewhere.
- `token restore` still lets in a token that was revoked after the backup, unless it is named. Neither the backup nor a new cluster can know.
- `real-coast` with 12,000 objects had three long doubles in four runs: two ships and an aircraft. None is traced.
- Since the rules for a ship's next fix, storms have more spells of over 10 s with an unconfirmed twin (2.5 to 2.75, and 3.25 to 4.5), and `overflights` has more spurious tracks (0.06 to 0.08%).
- `faults reboot-all` on three busy cores left 29.7% unsaved, against 16.8% on 0.13.0. That is one pair, and two pairs on seven cores were alike.
- CI still passes contention, occasional waits and lateness under faults. Only the yardstick sees those.

## From the redesigns of 0.14.0

These too have no test yet.

- In 400 small coasts with no aircraft and one stall each, eight false fast tracks were live, for up to 13 s. Six began in the first 11 s of the coast, when a radar's strays say too little of chance.
- `NarrowLinkTest.soDoLinksThatNarrowToAQuarter` passes on three seeds, but fails with summaries switched off. Two tests of the harbor's names and of closed water also cross their bounds with almost any change to the tracker.
- A calm cluster's p99 to a screen rose from 73 to 125 ms in one pair, partly because frames now have a budget.
- The container's image has never been built.
- With three nodes and the audit on three cores, the cluster took two minutes to be timely after all nodes were killed. Meanwhile a raft was live twice for 10 s, a playback lacked a track, and a shelving was lost.
- The audit calls a shelving "not shown" if the alert became graver in the same record, and a 409 groundless if the alert had been merged into one of another kind.
- A ship at rest with a transponder and no echo, 40 m from a masked road, was drawn 400 m along it by the cars' plots, as unconfirmed.
- With its default seed and 10,000 objects, `faults` once showed aircraft 5463 twice from second 14, with no fault. It [did not come back](doubles-of-0.14.0.md#wrong-guesses).
- Since ids outlast an outage, the scenario `outage` switches ids 51 times an hour, for 43.
- With five mixed nodes and the audit on three cores, two calls each raised a second alert when they were repeated, and 36 actions on alerts were misjudged or mishandled. [Eight cores showed neither](second-redesigns-under-trial.md#not-settled).
- Opening 2,000 screens at once seems slower than on 0.13.0. The yardstick starts its clock only afterwards, so no figure shows it.

## From the independent tests of 0.15.0

Each of these was seen once, or only read. None has a test.

**Tracks and reads**

- A ship that a supervisor had ended was live 1.4 s after a restart, amid a cell's move.
- Six of 115 named ships had new ids after splits of the network had healed.
- A playback lacked a point that was 0.5 s after its `from`. Passages listed two tracks for one ship.

**Distress**

- A call with a track and an MMSI, which 0.14.0 had stored, may be raised again if it is resent after the upgrade.
- When a casualty is marked at two places, the second alert lacks her identity, so her cancellation may end only the first.
- A MAYDAY for a track that has just been merged may not mark the survivor, and a PAN-PAN whose track is ended may not become `lost`.
- After a restore, a boat that only radar sees may not be red, though an officer's MAYDAY names her.
- A nameless aircraft that squawked 7700, from a sensor with a fast clock, once raised six alerts from six reports.
- `ShipsNear` ranks lone plots of clutter as tracks, so they could crowd the ship that ran a casualty down out of her record.

**Operations**

- One shard that is slow, but answers, may close a gateway's window for the other shards' reports.
- `Lineup` charges the rules' budget a sixteenth of what the old search did, even where many ships share a latitude.
- With 13 nodes on six cores, a shard once had no worker 35 s after pauses of its worker and successor had ended. Fourteen more rounds on a lighter load were clean.
- A zone that was put to a starting node of 0.14.0 took effect 7 s after its client had given up, over a later put.
- `notes-left-behind` was logged ten times. Two foundings can share one folder of backups.

**Clients and feeds, from reading**

- `Rhythm` never learns a gap that follows a steady run, so a harbor that is quiet at night may have its source called silent each time.
- A feed's default spool is named by its sources, so adding a source leaves the calls that wait in the old one.
- A feed does not start if its spool is read-only.
- `cot` may drop the cancellations that it had saved, if its first round is partial.
- The Java client's `Alerts.follow` never leaves a node that lags.
