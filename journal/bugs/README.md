# Bugs

There is a file for each bug: who found it, how it showed, its cause, its fix and its test. The open ones are also the [known issues](../../docs/known-issues.md).

## Saved data

| bug | what went wrong | state |
| --- | --- | --- |
| [a1-applied-twice-after-rewind](a1-applied-twice-after-rewind.md) | After a shard has lost records, a resent report can be applied twice if the shard that took over its cell is silent for 2 s | fixed |
| [a2-rewind-repeats-transfers](a2-rewind-repeats-transfers.md) | After a shard has lost records, reports and tracks that were on their way to it are applied again, so versions can repeat and ended tracks return | fixed |
| [a3-reused-seq-passes-for-repeat](a3-reused-seq-passes-for-repeat.md) | A different report with the same sensor, `seq`, cell and millisecond passes for a repeat once in 524,288 | fixed |
| [a4-one-id-listed-twice](a4-one-id-listed-twice.md) | Two different reports under one `seq` are both saved, and listed under one id, if they are in different cells or 8 s apart | fixed |
| [a5-lost-sector-taken-for-torn-write](a5-lost-sector-taken-for-torn-write.md) | On a cluster of one node, a sector lost from the very last write before a power cut goes unnoticed | fixed |
| [abandoned-files-unreadable](abandoned-files-unreadable.md) | The manual's steps cannot read what a replica has kept in abandoned/ | fixed |
| [backup-drops-newer-name](backup-drops-newer-name.md) | After a cluster had lost records, the next backup deleted the last copy of each name that had changed | fixed |
| [backup-shrinks-after-rewind](backup-shrinks-after-rewind.md) | After a cluster had lost records, the next backup deleted them from the backup too | fixed |
| [backup-with-holes](backup-with-holes.md) | A backup left out what expired while it ran, and the restored cluster claimed to have it | fixed |
| [blank-founders-start-afresh](blank-founders-start-afresh.md) | Two blank founders of a grown cluster started a second history, which the cluster then served | fixed |
| [clock-step-wipes-history](clock-step-wipes-history.md) | Clocks that were slow for a moment made a full disk budget delete the newest observations | fixed |
| [drain-deletes-abandoned](drain-deletes-abandoned.md) | Moving a replica off a node deletes what the node had kept in abandoned/ | fixed |
| [ended-track-forgotten-at-restart](ended-track-forgotten-at-restart.md) | After a shard had lost records, a track that had ended on another shard came back if that one had restarted | fixed |
| [forgotten-shard-overwritten-after-vouch](forgotten-shard-overwritten-after-vouch.md) | After a vouch for a disk from before a node was added, that node's shard is deleted when it returns | fixed |
| [founder-founds-again](founder-founds-again.md) | A founder with an empty disk founded the cluster again, and saved observations were lost unseen | fixed |
| [manifest-bit-loses-observations](manifest-bit-loses-observations.md) | One flipped bit in a store's manifest loses saved observations, and nothing says so | fixed |
| [mended-log-not-put-back](mended-log-not-put-back.md) | A log file that was mended in damaged/ is never put back | fixed |
| [missing-segment-taken-for-expiry](missing-segment-taken-for-expiry.md) | A replica that had lost a segment of observations answered without it | fixed |
| [names-kept-for-fewer-ships](names-kept-for-fewer-ships.md) | The names of only about 65,000 ships were kept, where 100,000 are promised | fixed |
| [newer-disk-returns-after-rewind](newer-disk-returns-after-rewind.md) | After all of a log's disks go back in time, a newer disk that is put back stops a shard, or throws out what has been saved since | fixed |
| [read-only-restore-cannot-resume](read-only-restore-cannot-resume.md) | An interrupted restore from a folder that it could not write to had to begin anew if a backup had run since | fixed |
| [reheard-name-not-restored](reheard-name-not-restored.md) | After a cluster had lost a ship's new name, a restore brought that back even if the old one had been posted again since | fixed |
| [restart-ends-wait-after-old-disks](restart-ends-wait-after-old-disks.md) | If nodes that booted from old disks were restarted while a shard waited for the others, ships could stay on two shards and be misplaced | fixed |
| [restart-reports-damage](restart-reports-damage.md) | A plain restart before a log's first checkpoint warns of damage, and leaves a folder to delete | fixed |
| [restore-beside-backup-cannot-finish](restore-beside-backup-cannot-finish.md) | A restore that overlapped a scheduled backup failed, and could not be run again | fixed |
| [restore-deletes-anothers-pin](restore-deletes-anothers-pin.md) | A restore that carried on could delete what another restore from the same backup still needed | fixed |
| [restore-drops-twin-segments](restore-drops-twin-segments.md) | A restore left out observations on a quiet coast, and exited with 0 | fixed |
| [returning-disk-is-truncated](returning-disk-is-truncated.md) | A disk that returns after a vouch is cut back if it has no checkpoint in the lost stretch | fixed |
| [returning-disk-overwritten-by-copy](returning-disk-overwritten-by-copy.md) | A disk that returns after a vouch is overwritten once the others' logs have been cut | fixed |
| [returning-node-outranks-rewound-cluster](returning-node-outranks-rewound-cluster.md) | After all disks of a log go back in time, a node that had joined it meanwhile throws out what has been saved since | fixed |
| [returning-replica-not-set-aside](returning-replica-not-set-aside.md) | After a vouch, a disk that comes back loses the observations that only it holds | fixed |
| [reused-seq-in-split-cell-after-restart](reused-seq-in-split-cell-after-restart.md) | Just after a worker had restarted, a reused `seq` in a cell that two shards share could be saved twice | fixed |
| [reused-seq-in-split-cell](reused-seq-in-split-cell.md) | A reused `seq` is saved twice within one 18 km cell, once two shards share that cell | fixed |
| [rollback-drops-names](rollback-drops-names.md) | An earlier build of 0.9.0 opened a later build's data folder, and showed none of its names | fixed |
| [saved-name-is-dropped](saved-name-is-dropped.md) | A name was answered as saved, and never written, on a node whose copy was a moment old | fixed |
| [saved-report-refused-after-clock-leap](saved-report-refused-after-clock-leap.md) | A report that was saved could be refused as late, if its worker changed while most clocks leapt ahead | fixed |
| [second-vouch-splices-two-histories](second-vouch-splices-two-histories.md) | Two vouches for different disks splice two histories, and lose saved observations unseen | fixed |
| [term-without-checksum](term-without-checksum.md) | A flipped bit in a replica's stored term is believed | fixed |
| [two-nodes-under-one-id](two-nodes-under-one-id.md) | `add` in an old copy of the cluster's folder gave out a live node's id, and plain restarts then lost saved observations | fixed |
| [unreadable-backup-file-stops-restore](unreadable-backup-file-stops-restore.md) | One unreadable file stopped a whole restore, even with `--skip-damaged` | fixed |
| [upgrade-counts-outage-as-age](upgrade-counts-outage-as-age.md) | An upgrade from 0.6.0 counts an earlier outage as age, and can delete observations that were to be kept | fixed |

## Distress

| bug | what went wrong | state |
| --- | --- | --- |
| [air-emergency-without-fix](air-emergency-without-fix.md) | An aircraft or a drone that loses its fix and then signals an emergency is never marked | fixed |
| [aircraft-squawking-7700-gets-a-track-each-scan](aircraft-squawking-7700-gets-a-track-each-scan.md) | A nameless aircraft that comes into view squawking 7700 leaves a new alarm with every scan | fixed |
| [alarm-goes-on-with-close-companion](alarm-goes-on-with-close-companion.md) | If a boat sinks with another within about 40 m on the same course, its alarm now and then goes on with the other | fixed |
| [asterix-emergency-without-position](asterix-emergency-without-position.md) | An ASTERIX record's emergency is dropped with its missing or extrapolated position | fixed |
| [atak-cancel-after-feed-restart](atak-cancel-after-feed-restart.md) | ATAK's cancellation is lost if it names no sender and the feed has not heard its alert | fixed |
| [atak-cancel-after-reconnect](atak-cancel-after-reconnect.md) | ATAK's cancellation is lost if it comes on another connection than its alert | fixed |
| [b6-playback-misdates-distress](b6-playback-misdates-distress.md) | Playback missed a short emergency, and gave others up to a minute early | fixed |
| [backlog-loses-mayday](backlog-loses-mayday.md) | After a link stalls, an older DSC cancellation swallows a newer MAYDAY text | fixed |
| [beacon-after-cancel-never-listed](beacon-after-cancel-never-listed.md) | For 15 minutes after a cancellation, a feed cancelled the craft's new calls itself | fixed |
| [call-in-unforeseen-words-unseen](call-in-unforeseen-words-unseen.md) | A safety text that told of trouble with none of the known words for it reached no officer | fixed |
| [call-misses-identified-track](call-misses-identified-track.md) | A call from a ship that a supervisor has identified raises its alarm on a second track | fixed |
| [call-without-any-position](call-without-any-position.md) | A distress call that had no position was only logged, if its feed had never heard where the craft was | fixed |
| [call-without-line-end-held](call-without-line-end-held.md) | On TCP, a distress sentence with no line end waits for the next sentence | fixed |
| [calls-out-of-order-after-outage](calls-out-of-order-after-outage.md) | If the cluster is away or paused, or two feeds hear a ship, an alarm can stay on a ship that has cancelled, until it runs out | fixed |
| [cancel-stalls-calls-beside-dead-shard](cancel-stalls-calls-beside-dead-shard.md) | Beside a dead shard, an old cancellation holds up a feed's new calls for up to 34 s | fixed |
| [cancellation-dropped-beside-dead-shard](cancellation-dropped-beside-dead-shard.md) | A cancellation is confirmed, and dropped, while its ship's shard has no majority | fixed |
| [cancellation-lost-at-shard-edge](cancellation-lost-at-shard-edge.md) | A saved cancellation ends no alarm if its rough position lies across a shard's edge | fixed |
| [cancellation-misses-call-with-its-own-track](cancellation-misses-call-with-its-own-track.md) | A ship's cancellation does not end its call, if a wrong position gave that call a track of its own | fixed |
| [cancellation-undone-by-other-feed](cancellation-undone-by-other-feed.md) | A saved cancellation is undone within seconds by a feed that did not hear it | fixed |
| [cancelled-alarm-stays](cancelled-alarm-stays.md) | A cancelled alarm stays if the call's position was far off, or the ship's clock is fast | fixed |
| [cancelled-call-raised-later](cancelled-call-raised-later.md) | A call without a position outlived a cancellation that had one, and was later raised on the ship | fixed |
| [casualties-miscounted-after-kills-in-upgrade](casualties-miscounted-after-kills-in-upgrade.md) | A kill soon after a long outage ended silent tracks, and casualties of 0.9.0 then got no alert | fixed |
| [console-1-merge-cancels-beacon](console-1-merge-cancels-beacon.md) | A merge into a quiet beacon cancels its alarm | fixed |
| [console-14-search-error-stays](console-14-search-error-stays.md) | A search made in an outage leaves its error over the distress bar for good | fixed |
| [console-2-call-lost-while-away](console-2-call-lost-while-away.md) | A single distress call is gone after 15 s, so a console that was away never shows it | fixed |
| [console-3-false-times-of-distress](console-3-false-times-of-distress.md) | Playback and exports give false times for distress | fixed |
| [console-4-silent-casualty-leaves-playback](console-4-silent-casualty-leaves-playback.md) | A ship that goes silent in distress leaves playback after some minutes | fixed |
| [console-5-alarm-unnoticed](console-5-alarm-unnoticed.md) | A new alarm can be out of sight, or count as acknowledged already | fixed |
| [console-9-year-stops-console](console-9-year-stops-console.md) | One digit too many in a year stops the whole console, with its distress bar | fixed |
| [csv-default-status-read-as-sart](csv-default-status-read-as-sart.md) | A table that spells out the default status in the standard's words puts every ship in distress | fixed |
| [distress-in-backlog-refused-as-late](distress-in-backlog-refused-as-late.md) | Distress early in a long stall is refused as late, and raises no alarm | fixed |
| [distress-invented-from-text](distress-invented-from-text.md) | A text about another ship's distress puts its sender in distress | fixed |
| [distress-lost-in-cluster-outage](distress-lost-in-cluster-outage.md) | A call that a feed heard while the cluster was away for over 30 s never raised an alarm | fixed |
| [distress-lost-on-second-receiver](distress-lost-on-second-receiver.md) | A squawk that only the slower of two receivers hears is never shown | fixed |
| [distress-missing-from-cot-and-binary](distress-missing-from-cot-and-binary.md) | TAK got a rescue beacon as an ordinary contact, and the default binary stream had no distress | fixed |
| [distress-sails-off-with-another-boat](distress-sails-off-with-another-boat.md) | When a ship in distress falls silent, its alarm sails off with another boat | fixed |
| [distress-saved-but-never-shown](distress-saved-but-never-shown.md) | A distress call with a rough or repeated position is saved and never shown | fixed |
| [distress-without-new-position](distress-without-new-position.md) | A MAYDAY or a DSC alert is never shown if no position follows it | fixed |
| [drills-raise-alarms-since-fix](drills-raise-alarms-since-fix.md) | A fix to safety texts had drills, acknowledgements and some cancellations raise an alarm | fixed |
| [dsc-alert-held-behind-gps](dsc-alert-held-behind-gps.md) | A radio's alert waits for minutes if the radio has sent only its own fixes before | fixed |
| [dsc-alert-wiped-by-ais](dsc-alert-wiped-by-ais.md) | A DSC alert ends after 15 s if the ship's AIS comes over another connection | fixed |
| [dsc-before-first-date](dsc-before-first-date.md) | A DSC alert before a log's first date is put on the wrong day | fixed |
| [dsc-cancel-never-reaches-track](dsc-cancel-never-reaches-track.md) | A cancelled DSC alert stays on the screen for half an hour if the boat has no AIS | fixed |
| [dsc-cancel-read-as-alert](dsc-cancel-read-as-alert.md) | A ship's cancellation in format 12 is read as a new alert | fixed |
| [dsc-expansion-ignored](dsc-expansion-ignored.md) | A boat without AIS is shown up to 2 km from where its DSC alert puts it | fixed |
| [dsc-expansion-withdraws-another-alert](dsc-expansion-withdraws-another-alert.md) | With two radios on one UDP port, a ship's exact position can wipe out another ship's alert | fixed |
| [dsc-relay-of-unknown-ship](dsc-relay-of-unknown-ship.md) | A relayed DSC alert is dropped if the ship in distress has no known MMSI | fixed |
| [e4-distress-unsaved-in-flood](e4-distress-unsaved-in-flood.md) | In a plain JSON flood on three nodes that share one core, reports of distress go unconfirmed | fixed |
| [early-cancellation-forgotten](early-cancellation-forgotten.md) | A cancelled call can still raise an alarm if its boat had no track and the call comes after its cancellation | fixed |
| [emergency-kinds-take-turns](emergency-kinds-take-turns.md) | When two sensors give one object different kinds of emergency, its alarm changes kind with each report | fixed |
| [feed-forgets-distress](feed-forgets-distress.md) | A MAYDAY ends when a connection is made again, or never shows if the ship is heard by another source | fixed |
| [frozen-node-delays-call](frozen-node-delays-call.md) | A frozen node can delay a call without a position by 15 s | fixed |
| [hours-old-call-raised-as-new](hours-old-call-raised-as-new.md) | An old call or cancellation without a position counted as new, whatever its age | fixed |
| [identified-casualty-cannot-cancel](identified-casualty-cannot-cancel.md) | Once a supervisor has corrected a casualty's identity, no cancellation ends its alarm | fixed |
| [identify-lets-stranger-cancel](identify-lets-stranger-cancel.md) | After a supervisor has identified a ship, another craft's cancellation ends its alarm | fixed |
| [java-view-drops-distress](java-view-drops-distress.md) | The Java client's view does not say which tracks are in distress | fixed |
| [large-body-refused-with-its-distress](large-body-refused-with-its-distress.md) | In a flood, a body of over 32 KiB gets 503 unread, and the distress in it is lost | fixed |
| [late-beacon-raises-nothing](late-beacon-raises-nothing.md) | A beacon that reached a feed 16 minutes late raised nothing | fixed |
| [late-distress-not-renewed](late-distress-not-renewed.md) | Of several nameless casualties in a backlog only one was raised, and BaseStation lines over 7.5 minutes old were misdated | fixed |
| [mavlink-camera-hides-emergency](mavlink-camera-hides-emergency.md) | A camera's heartbeat hides its drone's emergency | fixed |
| [mavlink-utm-state-wipes-emergency](mavlink-utm-state-wipes-emergency.md) | A drone's Remote ID emergency is wiped by its next UTM message | fixed |
| [mayday-correction-cancels-alarm](mayday-correction-cancels-alarm.md) | A text that corrected a MAYDAY cancelled it | fixed |
| [mayday-dropped-by-decoders](mayday-dropped-by-decoders.md) | Some texts that begin with MAYDAY are dropped, or read as a cancellation | fixed |
| [mayday-text-dropped](mayday-text-dropped.md) | A MAYDAY text is dropped if it holds a word such as DRILL, RECEIVED or RELAY | fixed |
| [mode-s-7700-without-adsb](mode-s-7700-without-adsb.md) | Squawk 7700 in raw Mode S is dropped if the aircraft has no ADS-B | fixed |
| [mode-s-manual-distress-ignored](mode-s-manual-distress-ignored.md) | ADS-B version 3's distress that is set off by hand raises no alarm | fixed |
| [more-safety-texts-misjudged](more-safety-texts-misjudged.md) | "MOB MOB MOB" raised no alarm, and "ROGER MAYDAY" raised one | fixed |
| [nameless-distress-never-ends](nameless-distress-never-ends.md) | The alarm of an aircraft with no identity never ends | fixed |
| [namesake-cancels-anothers-alarm](namesake-cancels-anothers-alarm.md) | A cancellation from a second ship with the same MMSI, some kilometres off, ends the casualty's alarm | fixed |
| [namesake-cancels-through-feed](namesake-cancels-through-feed.md) | A second ship with the same MMSI ends a real alarm when a feed hears its cancellation | fixed |
| [new-call-between-two-polls](new-call-between-two-polls.md) | A new call stays acknowledged if it follows a cancellation within a few seconds | fixed |
| [new-call-stays-acknowledged](new-call-stays-acknowledged.md) | A new call comes up as acknowledged if the console missed the end of the one before | fixed |
| [old-cancellation-ends-new-mayday](old-cancellation-ends-new-mayday.md) | A stalled receiver's old cancellation ended a newer MAYDAY, and its old MAYDAY undid a cancellation | fixed |
| [old-cancellation-of-one-feed-ends-new-call](old-cancellation-of-one-feed-ends-new-call.md) | One feed's old cancellation ends a newer call that another feed heard | fixed |
| [placed-cancellation-misses-its-call](placed-cancellation-misses-its-call.md) | An alarm can stay if its cancellation has a position and finds no track | fixed |
| [question-read-as-distress](question-read-as-distress.md) | A question or advice about distress raised an alarm for its sender | fixed |
| [quiet-dsc-radio-loses-alert](quiet-dsc-radio-loses-alert.md) | A listening feed hangs up on a source that is quiet for 5 minutes, and loses its next alert | fixed |
| [radar-squawk-lost-on-adsb-track](radar-squawk-lost-on-adsb-track.md) | A distant radar's 7700 is never shown on an aircraft that also sends ADS-B | fixed |
| [relay-raises-second-alarm-after-takeover](relay-raises-second-alarm-after-takeover.md) | After a takeover or a change of shard, a late relay can raise a second alarm astern of a casualty that has turned | fixed |
| [relay-raises-second-alarm](relay-raises-second-alarm.md) | A relay that repeats a casualty's old fixes raises a second alarm in its wake | fixed |
| [report-does-not-cancel-listed-call](report-does-not-cancel-listed-call.md) | A `distress_cancelled` report does not end a call that is listed without a position | fixed |
| [rounded-relay-raises-second-alarm](rounded-relay-raises-second-alarm.md) | A late relay that rounds the position of a casualty under way can raise a second alarm | fixed |
| [safety-text-misjudged-since-fix](safety-text-misjudged-since-fix.md) | The first new rules for safety texts dropped some calls, and took some cancellations and drills for calls | fixed |
| [saved-distress-never-shown](saved-distress-never-shown.md) | A saved distress report raises no alarm if it is late, or comes from a second receiver | fixed |
| [second-casualty-taken-for-relay](second-casualty-taken-for-relay.md) | A second casualty with the same identity, heard by another receiver, gets no track and no alarm | fixed |
| [silent-casualty-missing-from-playback-after-vouch](silent-casualty-missing-from-playback-after-vouch.md) | After a harmless vouch, a silent casualty or a ship at anchor is missing from playback | fixed |
| [silent-distress-leaves-playback-api](silent-distress-leaves-playback-api.md) | Playback lacked a ship in distress that had been silent for over 10 minutes | fixed |
| [six-console-windows-raise-no-alarm](six-console-windows-raise-no-alarm.md) | With the console open in six windows, none raises the distress bar, and all say LIVE | fixed |
| [slow-feed-call-answered-over](slow-feed-call-answered-over.md) | A new call from a feed with a slow clock is taken for one that was cancelled, and never shown | fixed |
| [slow-feed-cannot-cancel](slow-feed-cannot-cancel.md) | An alarm can stay after a feed with a slow clock has passed on its cancellation | fixed |
| [slow-feed-placed-call-hidden](slow-feed-placed-call-hidden.md) | A new call with a position raises no alarm if its feed's slow clock dates it before the ship's last cancellation | fixed |
| [slow-source-call-hidden](slow-source-call-hidden.md) | If a source states its own times and its clock is slow, its new call can be taken for a cancelled one, and its cancellation can miss | fixed |
| [split-echo-leaves-alarm-behind](split-echo-leaves-alarm-behind.md) | If the echo of a ship in distress splits for a minute while its transponder is silent, the ship can sail on and leave its alarm behind | fixed |
| [squawk-lands-on-neighbouring-address](squawk-lands-on-neighbouring-address.md) | One wrong bit gave an emergency squawk to another aircraft | fixed |
| [stalled-link-leaves-false-alarm](stalled-link-leaves-false-alarm.md) | A stalled link leaves or revives the alarm of a ship that has cancelled | fixed |
| [udp-receivers-mix-parts](udp-receivers-mix-parts.md) | Two AIS receivers on one UDP port have the parts of their messages mixed, and a MAYDAY can be lost | fixed |
| [unplaced-call-vanishes](unplaced-call-vanishes.md) | A call with no position that nobody acknowledged vanished after 15 minutes, and left no record | fixed |
| [unplaced-cancellation-ends-namesakes](unplaced-cancellation-ends-namesakes.md) | A cancellation without a position ends the alarm of every ship with its identity | fixed |
| [woken-node-cancels-new-call](woken-node-cancels-new-call.md) | A node that wakes from a pause applies an old cancellation as new, and ends a real alarm | fixed |

## Tokens, keys and greedy clients

| bug | what went wrong | state |
| --- | --- | --- |
| [colliding-sensor-names](colliding-sensor-names.md) | Sensor names with one hash code stalled the cluster for other senders, also after they had stopped | fixed |
| [controller-rewound-within-its-era](controller-rewound-within-its-era.md) | After the controller's disks go back in time, a returning node honours a revoked token, or makes the cluster lose new tokens and names | fixed |
| [cot-readers-exhaust-heap](cot-readers-exhaust-heap.md) | Slow readers of /v1/cot or of OGC pages ended a node with OutOfMemoryError | fixed |
| [cut-off-node-refuses-good-token](cut-off-node-refuses-good-token.md) | A cut-off node answered 401 to a valid new token, so feeds and backups exited | fixed |
| [cut-off-node-refuses-new-token](cut-off-node-refuses-new-token.md) | A cut-off node answered 401 to a replacement token, which stopped exports and readers | fixed |
| [d1-revoked-token-in-a-split](d1-revoked-token-in-a-split.md) | In a split of seven or more nodes, a revoked token went on working on a side that had most nodes but not the controller | fixed |
| [d2-removed-key-passes-with-clients](d2-removed-key-passes-with-clients.md) | A removed node's key still passed with clients, so whoever had it and the node's address could collect tokens | fixed |
| [d3-connections-used-up](d3-connections-used-up.md) | Anyone who could reach the port could take all of a node's connections | fixed |
| [d4-restore-revives-revoked-tokens](d4-restore-revives-revoked-tokens.md) | A restore brought back tokens that were revoked after the backup was made | fixed |
| [d5-one-token-as-many-senders](d5-one-token-as-many-senders.md) | One token could take many senders' shares by changing its User-Agent | fixed |
| [d6-later-namer-wins](d6-later-namer-wins.md) | Of two tokens that named one object within a second, the later won | fixed |
| [data-folder-follows-umask](data-folder-follows-umask.md) | Other local users could read a data folder | fixed |
| [lost-admin-token-returns-on-added-node](lost-admin-token-returns-on-added-node.md) | A replaced admin token worked again on the next node that was added | fixed |
| [old-folder-ca-shuts-out-live-node](old-folder-ca-shuts-out-live-node.md) | `remove` in an old copy of the cluster's folder wrote a `ca.pem` that shut out a healthy member | fixed |
| [old-folder-ca-trusts-removed-node](old-folder-ca-trusts-removed-node.md) | `remove` in an old copy of the cluster's folder wrote a `ca.pem` that trusted a removed node's key again | fixed |
| [remove-fails-through-the-removed-node](remove-fails-through-the-removed-node.md) | `remove` exited with 1, and left `ca.pem` as it was, if `--url` named only the node to remove | fixed |
| [reset-logs-internal-error](reset-logs-internal-error.md) | A client that reset its connection was logged as an internal error, with a stack trace | fixed |
| [revocation-lost-by-vouch](revocation-lost-by-vouch.md) | After a vouch for old disks, a revoked token would have worked again even though a node had kept the revocation | fixed |
| [revoked-token-after-crash](revoked-token-after-crash.md) | A revoked token worked again after all nodes had crashed, and could issue itself a successor | fixed |
| [revoked-token-finishes-post](revoked-token-finishes-post.md) | A revoked token saved reports for up to 30 s, on posts that it had begun | fixed |
| [revoked-token-saves-reports](revoked-token-saves-reports.md) | A revoked token could raise an emergency through a connection that it had opened before | fixed |
| [small-faults-of-input](small-faults-of-input.md) | Names that were not UTF-8 were saved altered, and some odd requests got 500 or an empty error | fixed |
| [stale-node-brings-removed-one-back](stale-node-brings-removed-one-back.md) | A cut-off node that serves in a minority can put a removed node back on a sender's list | fixed |
| [stalled-downloads-hang-node](stalled-downloads-hang-node.md) | Clients with no token could hang or end a node by not reading the console's script | fixed |
| [stalled-uploads-shut-out-others](stalled-uploads-shut-out-others.md) | One sender's stalled uploads made an idle node refuse every other sender | fixed |
| [stock-java-trusts-removed-node](stock-java-trusts-removed-node.md) | A Java program with the JDK's own trust manager accepts a removed node's key under the new `ca.pem` | **open** |
| [tiny-chunks-exhaust-heap](tiny-chunks-exhaust-heap.md) | An upload in tiny chunks took a hundred times the memory that was counted for it | fixed |
| [token-expiry-by-one-clock](token-expiry-by-one-clock.md) | One wrong clock of three kept expired tokens alive, and spoilt new ones | fixed |
| [token-restore-revives-forgotten-revocation](token-restore-revives-forgotten-revocation.md) | `token restore` brought back a token that the same cluster had revoked under 0.6.0 | fixed |
| [unknown-key-issues-unlimited-token](unknown-key-issues-unlimited-token.md) | A request for a token with a key that it did not know, such as `bbox`, got an unlimited token | fixed |

## Stalls

| bug | what went wrong | state |
| --- | --- | --- |
| [b3-timely-report-refused-as-future](b3-timely-report-refused-as-future.md) | With two nodes up and one wrong clock, a timely report could be refused as `future` | fixed |
| [b4-no-answer-beside-blocked-link](b4-no-answer-beside-blocked-link.md) | Rarely, a report gets no definite answer within 3 s while one node's links are blocked | fixed |
| [c1-log-waits-for-node-it-has-left](c1-log-waits-for-node-it-has-left.md) | After a disk is lost during a move, a log can wait for a node that it has left | fixed |
| [c2-dead-shard-holds-back-streams](c2-dead-shard-holds-back-streams.md) | A shard that loses its majority just after a handoff can hold back other shards in a stream that is already open | fixed |
| [c2-new-stream-refused-beside-dead-shard](c2-new-stream-refused-beside-dead-shard.md) | A new update stream gets 503 while any one shard has no majority | fixed |
| [c3-native-memory-may-grow](c3-native-memory-may-grow.md) | A node's native memory rose in a soak of 48 minutes, and was not known to level off | fixed |
| [c5-fault-suite-not-clean](c5-fault-suite-not-clean.md) | On a busy machine, some cases of `harbor-watch faults` refuse more timely reports than they allow | **open** |
| [c6-untraced-collapses](c6-untraced-collapses.md) | Two failures of 0.5.0: a collapse at 2.7 million reports a second, and tracks that seemed to circle between shards | fixed |
| [c7-slow-after-power-cut](c7-slow-after-power-cut.md) | After a power cut of all nodes, service takes about 15 s to return | **open** |
| [catch-up-sends-entries-twice](catch-up-sends-entries-twice.md) | Over a slow link, a replica's catching up can take twice as long as it should | fixed |
| [controller-frozen-after-vouch](controller-frozen-after-vouch.md) | After a vouch for old disks, no token could be issued or revoked once the third node returned | fixed |
| [corrections-refused-beside-dead-shard](corrections-refused-beside-dead-shard.md) | One shard without a majority stopped the corrections of all other shards | fixed |
| [default-heap-cannot-take-over](default-heap-cannot-take-over.md) | A takeover of large workers can run the next node out of memory | fixed |
| [drain-hangs-on-unfit-follower](drain-hangs-on-unfit-follower.md) | A drain never ends if the leader's first follower has a nearly full disk | fixed |
| [founding-stalls-if-node-1-is-wiped](founding-stalls-if-node-1-is-wiped.md) | A new cluster never started if node 1 lost its data folder in the first second | fixed |
| [full-disk-alert-says-vouch](full-disk-alert-says-vouch.md) | A nearly full disk raises an alert that calls the disk stale and offers a vouch | fixed |
| [full-disk-leaves-abandoned-files](full-disk-leaves-abandoned-files.md) | Each time that the disk of a lone node fills completely, it leaves another `abandoned/` folder | fixed |
| [full-newcomer-blocks-repair](full-newcomer-blocks-repair.md) | One node with a full disk stops the rebuilding of a dead node's copies | fixed |
| [full-quota-stops-node](full-quota-stops-node.md) | A user's disk quota that runs out stops the node, where a full disk only makes it refuse observations | fixed |
| [full-worker-slow-to-take-over](full-worker-slow-to-take-over.md) | On a busy machine, a worker near its limit of tracks could take over 3 s to replace | fixed |
| [g4-slow-takeover-after-false-alarms](g4-slow-takeover-after-false-alarms.md) | For a minute after false alarms, a frozen worker is replaced after up to 4 s and not half a second | fixed |
| [h2-power-cut-needs-a-vouch](h2-power-cut-needs-a-vouch.md) | After a power cut of all nodes that one machine does not survive, its logs wait until the operator vouches for the others | unavoidable |
| [h4-shard-needs-its-own-majority](h4-shard-needs-its-own-majority.md) | In a cluster of over five nodes, a shard stops if most of its own five copies are down, though most nodes are up | unavoidable |
| [leader-resigns-during-catch-up](leader-resigns-during-catch-up.md) | With one node dead and another catching up over a slow link, the leader resigns again and again | fixed |
| [leader-that-cannot-append](leader-that-cannot-append.md) | A node that loses only its large packets takes a shard, and holds it stopped | fixed |
| [lost-shard-after-many-handoffs-holds-back-streams](lost-shard-after-many-handoffs-holds-back-streams.md) | A shard that is lost just after it gave away over 200 tracks still holds back other shards in an open stream | fixed |
| [names-jam-controller](names-jam-controller.md) | With a coast's worth of names, the feeds jammed the controller, and revoking a token failed | fixed |
| [new-shard-never-starts](new-shard-never-starts.md) | If a node fails while another is added, a new shard never starts and every read gets 503 | fixed |
| [platform-assumptions](platform-assumptions.md) | A node assumed a large machine, an English locale, a `/tmp` that allows programs, a trustworthy `/dev/shm` and no suspension | fixed |
| [readers-stall-as-a-node-returns](readers-stall-as-a-node-returns.md) | The readers that came back with a busy node drew their backlog from the leaders, and once everything stood still for 3 s | fixed |
| [ready-behind-mtu-hole](ready-behind-mtu-hole.md) | A node that could not receive large packets said that it was ready, and answered every post with 503 | fixed |
| [ready-with-full-disks](ready-with-full-disks.md) | /readyz says ready while full disks let nothing be saved | fixed |
| [remove-hangs-beside-second-dead-node](remove-hangs-beside-second-dead-node.md) | With two of six nodes dead, removing one of them waits for ever | fixed |
| [remove-hangs-in-four-with-one-dead](remove-hangs-in-four-with-one-dead.md) | With four nodes and one dead, `remove` or `drain` of another waits and does not say why | fixed |
| [remove-hangs-on-cut-off-node](remove-hangs-on-cut-off-node.md) | `remove` and `drain` waited for good, and called healthy nodes down, if the node that they asked was cut off | fixed |
| [search-freezes-views](search-freezes-views.md) | Officers who typed in the search box put every view on their node seconds behind | fixed |
| [slow-checkpoint-never-copied](slow-checkpoint-never-copied.md) | A checkpoint that is slow to make may never be copied, and a follower with no room makes its peers hold many | fixed |
| [small-disk-fills-for-good](small-disk-fills-for-good.md) | On a very small disk, a busy node fills it and never saves again | fixed |
| [starved-node-keeps-its-workers](starved-node-keeps-its-workers.md) | A starved node keeps its workers if it is far away, and a healthy far node loses them | fixed |
| [stopping-node-halts-with-70](stopping-node-halts-with-70.md) | A node that was told to stop could halt with 70, if an officer had a view open | fixed |
| [unreadable-sector](unreadable-sector.md) | An unreadable sector keeps a replica from catching up or from starting, unseen | fixed |

## The picture

| bug | what went wrong | state |
| --- | --- | --- |
| [a7-tracker-failure-ends-sound-tracks](a7-tracker-failure-ends-sound-tracks.md) | If a bug makes the tracker fail, sound tracks end and saved observations go to throw-away tracks | fixed |
| [accurate-radar-shifted-after-restart](accurate-radar-shifted-after-restart.md) | After a restart under overload, an accurate radar was turned by 6.6°, and a quarter of a harbor was shown twice | fixed |
| [anchored-ship-doubted-when-echo-fades](anchored-ship-doubted-when-echo-fades.md) | A ship at anchor turned unconfirmed whenever its echo faded | fixed |
| [b1-wrong-ship-after-outage](b1-wrong-ship-after-outage.md) | After an outage, a track's id, name and trail carry on with a ship that is well off its course | fixed |
| [b10-name-passes-between-ships](b10-name-passes-between-ships.md) | After an outage, a named ship's track now and then took a close neighbour's plots | fixed |
| [b13-late-relay-shows-ship-again](b13-late-relay-shows-ship-again.md) | A relay that repeats old messages under new times could show a ship twice, if some of them were not heard directly | fixed |
| [b9-echo-plots-on-hidden-track](b9-echo-plots-on-hidden-track.md) | The plots of a long ship's echo are listed on a hidden track, so a read by the ship's track lacks them | fixed |
| [bearing-makes-track-at-antenna](bearing-makes-track-at-antenna.md) | A report that is only a bearing makes a live track at the antenna | fixed |
| [broken-tracks-mislead-rules](broken-tracks-mislead-rules.md) | A track that breaks gives a second alert, or none | fixed |
| [console-6-merge-into-quiet-track](console-6-merge-into-quiet-track.md) | A merge into a track that has gone quiet cannot be undone | fixed |
| [corrected-ship-shown-twice-after-reboot](corrected-ship-shown-twice-after-reboot.md) | After a restart of all nodes, a corrected ship that has crossed a shard's edge is shown a second time under its own MMSI | fixed |
| [correction-lost-in-a-crowd](correction-lost-in-a-crowd.md) | After an outage of over 30 s, an ended nameless boat was shown again if its last velocity was wrong, over 12 ships were near, or it turned into another shard beside one | fixed |
| [correction-lost-when-its-boat-cannot-be-traced](correction-lost-when-its-boat-cannot-be-traced.md) | After an outage of over 30 s, an ended nameless boat was shown again if it was off its old course and another ship was near | fixed |
| [crowd-known-in-part-taken-for-a-knock](crowd-known-in-part-taken-for-a-knock.md) | A sound radar was taken for knocked if its plots of a crowd's named ships were missing, and those of their neighbours were not | fixed |
| [dark-ship-still-at-anchor](dark-ship-still-at-anchor.md) | A ship that switched off her transponder at anchor and sailed was still shown at anchor, with her old heading | fixed |
| [doubles-as-a-node-returns-in-overload](doubles-as-a-node-returns-in-overload.md) | When a killed node returns to an overloaded cluster, a few ships are counted as live twice for over 10 s | fixed |
| [drone-twice-two-gateways](drone-twice-two-gateways.md) | A drone is shown twice when one gateway names it by its serial number and another by its radio's address | fixed |
| [end-wears-off-early](end-wears-off-early.md) | A supervisor's end or merge wears off early, by as long as the ship had been silent | fixed |
| [ended-echo-returns-after-gap](ended-echo-returns-after-gap.md) | An ended radar echo is back on the screen if the radar misses it for 20 s | fixed |
| [ended-ship-returns-while-its-owner-is-down](ended-ship-returns-while-its-owner-is-down.md) | A ship on a cell's edge that a supervisor has ended comes back as unconfirmed during a slow takeover | fixed |
| [ended-track-comes-back](ended-track-comes-back.md) | A nameless track that a supervisor ended comes back after a takeover | fixed |
| [f1-false-aircraft-while-scans-are-skipped](f1-false-aircraft-while-scans-are-skipped.md) | In an overload, false aircraft made of clutter stay live for over 10 s | fixed |
| [f10-rough-input](f10-rough-input.md) | In heavy rain, or with most packets lost, ships are lost and doubled more often | **open** |
| [f11-doubles-when-a-hot-spot-jumps](f11-doubles-when-a-hot-spot-jumps.md) | When a hot spot jumps, a few ships are on the screen twice for over 10 s, with one track unconfirmed | **open** |
| [f2-storm-doubles](f2-storm-doubles.md) | In a storm a few objects are on the screen twice for over 10 s, mostly with one track unconfirmed | **open** |
| [f3-long-doubles-by-cause](f3-long-doubles-by-cause.md) | A long ship that states no size, or whose track has just begun, could be two live tracks for over 10 s | fixed |
| [f4-small-worlds-break](f4-small-worlds-break.md) | About one small random world in seventeen has a craft that is hidden, misplaced or doubled for a while | **open** |
| [f5-lone-wild-fix-live-after-takeover](f5-lone-wild-fix-live-after-takeover.md) | Just after a takeover, one wild fix is shown as a live ship beside the real one | fixed |
| [f6-real-radar](f6-real-radar.md) | On recordings of a real radar, boats are off the screen for nearly a tenth of the time | **open** |
| [f7-nameless-drones-off-screen](f7-nameless-drones-off-screen.md) | In a storm, a nameless drone that turns is shown over 50 m from its place for 1 to 3% of the time | **open** |
| [f9-crowds-incomplete](f9-crowds-incomplete.md) | Ships in a crowd, or under one far radar, are not all shown in their places | **open** |
| [false-fixes-still-double-some-craft](false-fixes-still-double-some-craft.md) | A craft with false fixes is still live twice more often than one with true fixes | **open** |
| [false-position-takes-the-name](false-position-takes-the-name.md) | A transponder whose position jumped took its ship's name to empty water | fixed |
| [fewer-live-tracks-than-before](fewer-live-tracks-than-before.md) | In a storm about one object in a hundred is unconfirmed, where 0.5.0 had it live | **open** |
| [fixes-false-before-any-scan](fixes-false-before-any-scan.md) | A ship is shown twice if its fixes were already false, or came only by a late relay, when a radar first saw it | unavoidable |
| [frozen-gps-doubles-ship-under-radar](frozen-gps-doubles-ship-under-radar.md) | A ship whose position had frozen was live there and at its echo | fixed |
| [g8-vanished-ship-lingers](g8-vanished-ship-lingers.md) | One ship in fifty that vanishes from a crowded anchorage stays on the screen, unconfirmed, for over 10 s | **open** |
| [ghosts-fill-the-worker](ghosts-fill-the-worker.md) | Neighbours' ghosts fill a worker, so new ships get no track when it owns a third of its 500,000 | fixed |
| [gps-recovers-leaves-double](gps-recovers-leaves-double.md) | When a frozen position thawed, the old track stayed live beside the new one | fixed |
| [harbor-refills-slowly-after-restart](harbor-refills-slowly-after-restart.md) | After all nodes restarted under overload, a dense harbor was slow to fill again, and a ship could be live twice | fixed |
| [hull-split-in-every-scan](hull-split-in-every-scan.md) | A nameless hull that every scan splits for over 10 s is shown as two ships | unavoidable |
| [id-passes-to-neighbour-while-scans-are-lost](id-passes-to-neighbour-while-scans-are-lost.md) | While half or more of a moving crowd's reports are lost, a track can pass to the next ship, and count as a double for up to 16 s | fixed |
| [lagging-receiver-doubles-aircraft](lagging-receiver-doubles-aircraft.md) | A receiver that lagged behind a hub drew a second aircraft | fixed |
| [lost-track-live-again-after-handoff](lost-track-live-again-after-handoff.md) | After an outage, a lost track became live again when it changed shard | fixed |
| [merged-ship-stays-hidden](merged-ship-stays-hidden.md) | After a takeover or a handoff, a ship that was wrongly merged stays hidden far beyond 400 m | fixed |
| [misaligned-radar-doubles-ships](misaligned-radar-doubles-ships.md) | A radar that started degrees off showed every ship twice | fixed |
| [misaligned-radar-taken-for-a-camera](misaligned-radar-taken-for-a-camera.md) | A radar that started degrees off over a crowd could stay unaligned for a minute, and show ships twice | fixed |
| [mmsi-change-leaves-double](mmsi-change-leaves-double.md) | A ship that changed its MMSI was live twice for a minute | fixed |
| [moored-ship-dragged-by-shore-echoes](moored-ship-dragged-by-shore-echoes.md) | Rough echoes of the shore dragged a moored ship some hundred metres off | fixed |
| [name-passes-in-a-radar-shadow](name-passes-in-a-radar-shadow.md) | A ship that goes into a radar's shadow loses its name to a boat 200 m away, until its next fixes | fixed |
| [nameless-aircraft](nameless-aircraft.md) | Nameless aircraft under slow radars were found late, lost over ships, and led off by false plots | fixed |
| [nameless-jet-never-shown](nameless-jet-never-shown.md) | A nameless jet that flies faster than about 400 m/s is never shown | fixed |
| [outage-undoes-end](outage-undoes-end.md) | An outage of over 30 s undoes the end or the merge of a nameless track that has a neighbour | fixed |
| [passing-boat-hidden-as-part-of-anchored-ship](passing-boat-hidden-as-part-of-anchored-ship.md) | A boat that passes an anchored ship is taken off the screen for up to three minutes | fixed |
| [passing-boats-drop-from-live-after-takeover](passing-boats-drop-from-live-after-takeover.md) | About 20 s after a takeover, boats that pass ships at anchor are unconfirmed for 3 to 10 s | fixed |
| [placeholder-uid-hides-drones](placeholder-uid-hides-drones.md) | Hovering drones under one placeholder uid had one track between them | fixed |
| [quiet-ais-link-dated-a-minute-early](quiet-ais-link-dated-a-minute-early.md) | The first fix for backlogs could date a quiet AIS link a minute early for good | fixed |
| [radar-heard-twice](radar-heard-twice.md) | A radar that reaches the cluster by two paths puts every boat on the screen twice | fixed |
| [radar-over-a-crowd-aligned-late](radar-over-a-crowd-aligned-late.md) | A radar that started over 4° off, above a dense harbor, could take 13 s to be aligned, and show ships twice for that long | fixed |
| [radar-sees-only-the-boats-beside-named-ships](radar-sees-only-the-boats-beside-named-ships.md) | A radar that sees no named ship, but a dark boat at the same offset from each, can be taken for biased | unavoidable |
| [radar-shadow-erases-name](radar-shadow-erases-name.md) | A dark ship came out of a radar's shadow as a new track, with no trace of her name | fixed |
| [removed-ship-returns-after-power-cut](removed-ship-returns-after-power-cut.md) | After a power cut, a ship that was ended or merged on a shard's edge could come back, and a survivor could jump to the other ship | fixed |
| [rough-sensor-drags-ship-at-rest](rough-sensor-drags-ship-at-rest.md) | A rough second sensor that gives a ship's identity drags it, at rest, up to a kilometre from its own sharp fixes | fixed |
| [second-merge-undoes-first](second-merge-undoes-first.md) | Merging a survivor into a third track undoes the first merge | fixed |
| [shared-mmsi-hides-boats-at-rest](shared-mmsi-hides-boats-at-rest.md) | Boats at rest that shared an MMSI and stated no speed had one track between them | fixed |
| [ship-replaced-during-outage](ship-replaced-during-outage.md) | A ship that takes another's very berth in an outage bears its name, and an ended boat returns if it and a neighbour both turned | unavoidable |
| [ships-doubled-in-deep-overload](ships-doubled-in-deep-overload.md) | Far past its capacity, a cluster could give a lost ship's id to a neighbour, which counted as two live tracks for some seconds | fixed |
| [ships-in-one-resolution-cell](ships-in-one-resolution-cell.md) | Two nameless craft that every sensor sees as one echo are shown as one | unavoidable |
| [silent-raft-live-beside-its-beacon](silent-raft-live-beside-its-beacon.md) | A raft and its beacon became two live tracks once their sensors had fallen silent | fixed |
| [spoofed-ais-doubles-ships-under-radar](spoofed-ais-doubles-ships-under-radar.md) | Spoofed ships were live twice: under their names far away, and nameless at their echoes | fixed |
| [stalled-ais-link-doubles-ships](stalled-ais-link-doubles-ships.md) | After a link stalls, a feed dates the backlog as new, and moving ships are shown twice | fixed |
| [takeover-changes-some-small-worlds](takeover-changes-some-small-worlds.md) | A takeover still changes how some craft is shown, for over 24 s, in about one small world in seventy | **open** |
| [takeover-doubts-turning-aircraft](takeover-doubts-turning-aircraft.md) | After a takeover, a nameless aircraft that turns can be unconfirmed for over 24 s, where it would have been live | fixed |
| [takeover-ends-anchored-ships](takeover-ends-anchored-ships.md) | After a takeover, ships at anchor leave the screen, and some of their tracks end | fixed |
| [takeover-ends-tracks-of-full-worker](takeover-ends-tracks-of-full-worker.md) | A takeover ends the tracks of anchored ships on a worker that holds over 400,000 | fixed |
| [takeover-forgets-relays-and-rivals](takeover-forgets-relays-and-rivals.md) | After a takeover, a late relay doubled a nameless ship for as long as it was late, and an ended boat that was still being sought returned | fixed |
| [takeover-just-after-vouch-undoes-merge](takeover-just-after-vouch-undoes-merge.md) | A takeover within seconds of a vouch could undo a merge across a shard edge | fixed |
| [takeover-taken-for-an-outage](takeover-taken-for-an-outage.md) | On a quiet shard a takeover is taken for a long outage, and ships at anchor become unconfirmed | fixed |
| [track-on-two-shards-after-vouch](track-on-two-shards-after-vouch.md) | After a vouch, a track stays on two shards, and its steadily reported ship leaves every screen | fixed |
| [trails-jump-after-outage](trails-jump-after-outage.md) | After an outage, a lost ship's track could be merged with a neighbour's, and its trail jumped by hundreds of metres | fixed |
| [two-quick-looks-prove-a-flight](two-quick-looks-prove-a-flight.md) | Two quick looks at each of two objects can prove a flight between them | fixed |
| [undo-loses-identity](undo-loses-identity.md) | A track that a supervisor had identified and then ended or merged came back from an undo without that identity | fixed |
| [vouch-undoes-merge](vouch-undoes-merge.md) | A vouch undoes a merge across a shard edge | fixed |
| [wild-first-fix-shown](wild-first-fix-shown.md) | A ship whose very first fix is wild is also shown at that place, unconfirmed, until its next fix | unavoidable |

## Overload

| bug | what went wrong | state |
| --- | --- | --- |
| [adding-nodes-under-load-is-late](adding-nodes-under-load-is-late.md) | Adding nodes to a cluster that is short of CPU can delay reports by over 3 s | fixed |
| [b2-java-client-refuses-a-repeat](b2-java-client-refuses-a-repeat.md) | In overload, the Java client could give `overload` for a report that its caller sent again after it was saved | fixed |
| [b2-repeat-refused-as-overload](b2-repeat-refused-as-overload.md) | A busy node could refuse a repeat of a saved report as `overload` | fixed |
| [c4-json-swamps-event-loops](c4-json-swamps-event-loops.md) | Plain JSON at many times capacity can swamp three nodes that share one core | fixed |
| [cell-moves-on-narrow-links-are-late](cell-moves-on-narrow-links-are-late.md) | Moving many cells over links that have only 15% to spare delays reports by over 3 s | fixed |
| [e1-gzip-streams-lag-in-flood](e1-gzip-streams-lag-in-flood.md) | When a flood meets a storm's flush, compressed streams can fall 11 s behind | fixed |
| [e10-report-in-doubt-saved-late](e10-report-in-doubt-saved-late.md) | After a pause in a flood, a report of unknown outcome can be saved 10 s after it was first sent | fixed |
| [e11-large-cluster-late-in-overload](e11-large-cluster-late-in-overload.md) | A large cluster that is overloaded can take up to 10 s to publish accepted reports | fixed |
| [e2-flood-goes-unanswered](e2-flood-goes-unanswered.md) | In a plain JSON flood on small nodes, some requests get no verdict within 3 s | fixed |
| [e3-accepted-reports-late-in-flood](e3-accepted-reports-late-in-flood.md) | In a large flood on nodes that share one core, accepted reports take over 3 s to reach readers | **open** |
| [e5-modest-sender-refused](e5-modest-sender-refused.md) | A sender within an equal share is refused beside another's flood | fixed |
| [e6-refused-after-own-flood](e6-refused-after-own-flood.md) | A sender stays refused after its own flood has ended, while another floods | fixed |
| [e7-cold-cluster-is-late](e7-cold-cluster-is-late.md) | Three new nodes that share one core delay or refuse their first reports | fixed |
| [e9-full-load-refused-in-part](e9-full-load-refused-in-part.md) | With a storm, 200 officers and a killed node, some timely reports are refused: 0.6% on quiet cores, and 4% on a full machine | **open** |
| [f8-ships-leave-screen-in-flood](f8-ships-leave-screen-in-flood.md) | In a large flood, 2% of the known ships can leave the screen | **open** |
| [flood-beyond-what-nodes-receive](flood-beyond-what-nodes-receive.md) | When a plain flood brings more bytes than the nodes can receive, requests time out, distress in them goes unconfirmed, and what is saved is late | **open** |
| [flood-mark-outlasts-flush](flood-mark-outlasts-flush.md) | On a very busy machine, a sender stays refused after its flush has ended | fixed |
| [full-worker-saves-unshown-object](full-worker-saves-unshown-object.md) | A full worker answers "saved" for an object that it will never show | fixed |
| [history-starves-on-busy-cores](history-starves-on-busy-cores.md) | On nodes with no spare CPU, reads of stored observations get no answer, and a backup takes minutes | fixed |
| [narrow-link-collapses-cluster](narrow-link-collapses-cluster.md) | Links between nodes that are too narrow, or that lose packets under Reno, collapse the cluster | fixed |
| [site-lost-at-peak-is-late](site-lost-at-peak-is-late.md) | A site that falls silent amid a deep overload can delay reports by over 3 s | fixed |
| [worker-holds-500000-tracks](worker-holds-500000-tracks.md) | A worker refuses new objects past 500,000 tracks, about 2 GB, where the aim is 3 GB | **open** |

## Reads and the console

| bug | what went wrong | state |
| --- | --- | --- |
| [alert-stream-repeats-after-missing-shard](alert-stream-repeats-after-missing-shard.md) | A stream of alerts that began while a shard was missing gives some versions twice | fixed |
| [b5-read-misses-moved-cell](b5-read-misses-moved-cell.md) | With over 16 shards, a read lacked a moved cell's tracks until the node learnt of the move | fixed |
| [b7-old-hidden-track-goes-back-in-version](b7-old-hidden-track-goes-back-in-version.md) | A read by id gave an older version than the stream did, for a track that changed shard while hidden and ended under 0.4.0 or earlier | fixed |
| [b8-trail-changes-when-cell-moves](b8-trail-changes-when-cell-moves.md) | When a silent track went to another shard, its trail could gain a point, or its last point could move | fixed |
| [backup-records-wrong-gaps](backup-records-wrong-gaps.md) | A backup could record a gap that was too narrow, or one that was none | fixed |
| [clock-corrected-hides-all-observations](clock-corrected-hides-all-observations.md) | After a fast clock was put right, no saved observation could be read | fixed |
| [cluster-ignores-set-on-resume](cluster-ignores-set-on-resume.md) | `cluster --set` was ignored in silence on a folder that existed | fixed |
| [console-10-zoomed-playback-drops-ships](console-10-zoomed-playback-drops-ships.md) | Zoomed in, playback drops some ships and misplaces others | fixed |
| [console-11-playback-depends-on-end](console-11-playback-depends-on-end.md) | Ships that Live showed are missing from playback, depending on the period's end | fixed |
| [console-12-search-in-playback](console-12-search-in-playback.md) | Search in Playback goes to a ship's newest position, where the recording lacks it | fixed |
| [console-13-last-heard-is-the-end](console-13-last-heard-is-the-end.md) | After an End, "last heard" is the time of the End, and the panel says Live for some seconds | fixed |
| [console-15-export-notices](console-15-export-notices.md) | Exports claim an expiry on a new cluster, erase their errors, and fail with one node dead | fixed |
| [console-16-health-in-an-outage](console-16-health-in-an-outage.md) | In an outage, Health keeps the rates of dead shards, and calls sensors silent that are sending | fixed |
| [console-17-exports-outside-period](console-17-exports-outside-period.md) | Exports hold unmarked positions from outside the period, and draw a line round the world at 180° | fixed |
| [console-18-empty-period](console-18-empty-period.md) | A period that ends when it begins is answered with "Nothing is kept" | fixed |
| [console-18-rename-changes-the-past](console-18-rename-changes-the-past.md) | Renaming a ship changed its name in earlier playback and exports | fixed |
| [console-7-double-click-on-undo](console-7-double-click-on-undo.md) | A double click on Undo dismisses the next correction | fixed |
| [console-8-end-with-lost-reply](console-8-end-with-lost-reply.md) | An End whose reply is lost offers no Undo, and Cancel does not stop a slow Identify | fixed |
| [console-says-live-when-far-behind](console-says-live-when-far-behind.md) | On a slow tunnel the console falls half a minute behind, and says LIVE | fixed |
| [console-speaks-to-programs](console-speaks-to-programs.md) | Officers got the nodes' advice to programs, and some notes and fields misled them | fixed |
| [corrections-out-of-sight](corrections-out-of-sight.md) | New refusals and Undo buttons appeared out of sight, and the next supervisor inherited them | fixed |
| [cut-off-node-raises-wrong-alerts](cut-off-node-raises-wrong-alerts.md) | A node that was cut off raised SensorSilent for working sensors, and no alert named it | fixed |
| [cut-playback-page-shows-other-time](cut-playback-page-shows-other-time.md) | A page of playback that was cut short gave tracks as they were after it | fixed |
| [ended-track-leads-nowhere](ended-track-leads-nowhere.md) | An ended track's panel did not point to the ship's new track, and search did not say in words which had ended | fixed |
| [ended-track-returns-from-old-transfer](ended-track-returns-from-old-transfer.md) | An ended track could return to views when the shard that it had left came back from an outage | fixed |
| [export-holds-padded-area](export-holds-padded-area.md) | An export held the padded area that was loaded, and not the screen | fixed |
| [export-misses-crossing-ship](export-misses-crossing-ship.md) | Exports and playback missed a ship that crossed the area between two reports | fixed |
| [follow-overrides-link](follow-overrides-link.md) | Follow stayed on when a link was pasted, and pulled the map away | fixed |
| [forgotten-sensor-is-flagged-again](forgotten-sensor-is-flagged-again.md) | A sensor that was forgotten within a minute of its last report was flagged as silent again | fixed |
| [health-learns-outages](health-learns-outages.md) | Health learnt to ignore a sensor that kept failing | fixed |
| [http10-snapshot-never-ends](http10-snapshot-never-ends.md) | A snapshot had no end for an HTTP/1.0 client that asked for keep-alive | fixed |
| [lost-cursor-gets-200](lost-cursor-gets-200.md) | A cursor in a stretch that its shard has lost gets 200 and an empty stream, again and again, once the log has grown far past it | fixed |
| [new-stream-repeats-dead-workers-last-record](new-stream-repeats-dead-workers-last-record.md) | A new stream that begins without a dead shard can later repeat the last versions that a client had already seen elsewhere | fixed |
| [new-stream-skips-records-in-flight](new-stream-skips-records-in-flight.md) | A stream that began without a shard never got the reports that were in flight there, though they were saved later | fixed |
| [new-view-frame-time-zero](new-view-frame-time-zero.md) | A JSON view that was opened while a shard was down gave 0 as every frame's time | fixed |
| [old-restore-hides-history](old-restore-hides-history.md) | An earlier release's `restore` reported success, and the cluster claimed none of the backup | fixed |
| [panels-overflow-sideways](panels-overflow-sideways.md) | A corrected track's panel overflowed sideways, and so did Health with a node down | fixed |
| [partial-read-misses-track-in-transit](partial-read-misses-track-in-transit.md) | While any shard was down, reads missed tracks that were passing between healthy shards | fixed |
| [playback-claims-expired-trails](playback-claims-expired-trails.md) | Playback claimed a time whose trails some shards had dropped | fixed |
| [playback-drops-ship-ended-later](playback-drops-ship-ended-later.md) | Playback dropped a ship that had been on the screen, once its track had ended | fixed |
| [playback-ghost-after-handoff](playback-ghost-after-handoff.md) | Playback showed a track in a box that it had left minutes before, if it had changed shard there | fixed |
| [playback-ghosts-after-gap-in-restore](playback-ghosts-after-gap-in-restore.md) | After a restore with a gap, ships that had left the screens in it were played back as live after it | fixed |
| [playback-ghosts-in-upgraded-restored-cluster](playback-ghosts-in-upgraded-restored-cluster.md) | A cluster that 0.6.0 had restored played the backup's ships back as shown after the backup | fixed |
| [playback-hides-outage](playback-hides-outage.md) | Playback across an outage drew solid doubles, and did not say that the picture was frozen | fixed |
| [playback-lists-ship-that-left](playback-lists-ship-that-left.md) | Playback listed a ship that had left the box before the span | fixed |
| [playback-lists-tracks-not-shown](playback-lists-tracks-not-shown.md) | Playback and the console's export listed tracks that were on no screen in the period | fixed |
| [playback-of-a-track-that-comes-back](playback-of-a-track-that-comes-back.md) | Playback was wrong for a track that changed its look on another shard, and came back within the minute | fixed |
| [playback-shown-from-late-reports](playback-shown-from-late-reports.md) | After an outage, playback said that a craft was shown in a box before any screen had it there | fixed |
| [playback-shows-first-name-early](playback-shows-first-name-early.md) | The interface did not say that playback gives an identity its first name before that was heard | fixed |
| [playback-shows-new-track-early](playback-shows-new-track-early.md) | Playback can show a new ship some seconds before it was on any screen, if late reports came for that time | fixed |
| [playback-shows-new-track-late](playback-shows-new-track-late.md) | Playback lacked a new ship's first seconds, if a late report came from the minute before | fixed |
| [restore-gap-misses-late-reports](restore-gap-misses-late-reports.md) | A restored cluster claimed the 30 s before its backup as whole, but lacked the late reports of that time | fixed |
| [restored-cluster-claims-time-after-backup](restored-cluster-claims-time-after-backup.md) | A restored cluster answered for the time between its backup and the restore as for an empty sea | fixed |
| [restored-oldest-claims-unkept-time](restored-oldest-claims-unkept-time.md) | After an upgrade from 0.4.0 and a restore, `oldest` claimed up to 35 s that lacked observations | fixed |
| [restored-playback-shows-ghosts](restored-playback-shows-ghosts.md) | Playback of a restored cluster showed the backup's ships as live for ten minutes after it | fixed |
| [restored-search-misses-parts](restored-search-misses-parts.md) | After a restore, a ship that was live at the backup is not found by a part of its identity or id | fixed |
| [restored-track-goes-back-after-clock-step](restored-track-goes-back-after-clock-step.md) | After a restore, a step back of the clock made restored tracks go back in version, and cut their trails | fixed |
| [restored-track-lacks-identity-corrected](restored-track-lacks-identity-corrected.md) | A restored track that was live at the backup no longer said that a supervisor had set its identity | fixed |
| [search-lists-plots-merged-unseen](search-lists-plots-merged-unseen.md) | Search listed tracks as `merged` that were never on a screen | fixed |
| [search-misses-an-ended-track](search-misses-an-ended-track.md) | A search by part of an identity can miss an ended track, and not say that it is incomplete | fixed |
| [search-misses-ended-tracks](search-misses-ended-tracks.md) | Search found an ended track only by a whole identity or id, or by one of ten names | fixed |
| [second-restore-of-old-restore-shows-ghosts](second-restore-of-old-restore-shows-ghosts.md) | A backup of a cluster that 0.6.0 had restored played the first backup's ships back as shown after it | fixed |
| [sensor-counts-double-after-step-back](sensor-counts-double-after-step-back.md) | After the cluster's time had stepped back, a track's counts by sensor were too high for some seconds each minute | fixed |
| [sensor-counts-low-after-early-handoff](sensor-counts-low-after-early-handoff.md) | A track's counts by sensor lacked the reports that it had had on another shard before it was first shown | fixed |
| [sensor-counts-low-after-merge-into-silent-track](sensor-counts-low-after-merge-into-silent-track.md) | After a ship was merged into a silent track, the counts by sensor lacked its later reports | fixed |
| [silent-ship-lost-after-gap-in-restore](silent-ship-lost-after-gap-in-restore.md) | After a restore with a gap, playback omitted silent ships from a time that it called whole | fixed |
| [trail-point-too-soon-at-handoff](trail-point-too-soon-at-handoff.md) | Where a track changes shard or falls silent, its trail could have two points under 2 s apart | fixed |
| [trail-points-under-2s-apart](trail-points-under-2s-apart.md) | A trail had points under 2 s apart at the turn of each minute | fixed |
| [trail-skips-point-at-handoff](trail-skips-point-at-handoff.md) | A trail skipped a point where its track changed shard | fixed |
| [twice-restored-playback-shows-ghosts](twice-restored-playback-shows-ghosts.md) | After a second restore, playback showed the first backup's ships as live again | fixed |
| [view-keeps-old-name](view-keeps-old-name.md) | Views kept a ship's old name until its next report | fixed |
| [young-cursor-lost-with-replicas](young-cursor-lost-with-replicas.md) | Replacing nodes or disks in turn loses cursors that are 20 s old | fixed |

## Clients and feeds

| bug | what went wrong | state |
| --- | --- | --- |
| [a6-feed-gives-up-late-reports](a6-feed-gives-up-late-reports.md) | A feed gives up a report that the cluster could not save within 30 s, and logs it in `refused.jsonl` | unavoidable |
| [aircraft-table-read-as-ships](aircraft-table-read-as-ships.md) | A table of aircraft was read as nameless ships | fixed |
| [asterix-corrected-level-doubles-aircraft](asterix-corrected-level-doubles-aircraft.md) | A Mode S plot with a corrected level is put kilometres off, and doubles the aircraft | fixed |
| [asterix-height-mark-read-as-62-km](asterix-height-mark-read-as-62-km.md) | CAT021's mark for a height off the scale is read as 62 km | fixed |
| [asterix-system-track-course-turned](asterix-system-track-course-turned.md) | A CAT062 track in x and y gets a course that is some degrees off | fixed |
| [asterix-test-target-becomes-aircraft](asterix-test-target-becomes-aircraft.md) | A system track of a test target or a field monitor is shown as an aircraft | fixed |
| [backlog-dated-as-new-after-reconnect](backlog-dated-as-new-after-reconnect.md) | A backlog that took seconds to drain was dated as new: AIS on a new connection, and Remote ID always | fixed |
| [bare-log-clock-runs-backwards](bare-log-clock-runs-backwards.md) | In a busy AIS log without times whose seconds scatter, guessed times ran backwards and doubled ships | fixed |
| [batching-drone-silences-whole-port](batching-drone-silences-whole-port.md) | One drone behind a bridge that sends in batches made a feed refuse every drone on its port as late | fixed |
| [close-interrupts-consumer](close-interrupts-consumer.md) | Closing a reader interrupts its consumer, which closes any channel that it is writing | fixed |
| [cot-relay-frozen-node](cot-relay-frozen-node.md) | When its node freezes, `cot` leaves TAK without a picture for 31 s, and never removes the tracks that ended meanwhile | fixed |
| [csv-hemisphere-ignored](csv-hemisphere-ignored.md) | A table's hemisphere columns are ignored, which puts ships on another continent | fixed |
| [csv-minutes-column-ignored](csv-minutes-column-ignored.md) | A table's columns of minutes are ignored, which puts ships up to 100 km off | fixed |
| [csv-misread-in-silence](csv-misread-in-silence.md) | Some CSV files are misplaced or misdated with no message | fixed |
| [csv-rounded-time](csv-rounded-time.md) | Times that a spreadsheet rounded, as in 1.71041E+12, are taken as exact | fixed |
| [csv-time-taken-for-a-number](csv-time-taken-for-a-number.md) | A table's HHMMSS is read as a spreadsheet's day number from 03:00 to 08:00 | fixed |
| [cut-gzip-tracks-nothing](cut-gzip-tracks-nothing.md) | A gzip file that is cut short gives nothing | fixed |
| [export-hangs-on-frozen-node](export-hangs-on-frozen-node.md) | `export` and other requests hang for good if their node freezes in the middle of a reply | fixed |
| [feed-deaf-after-receiver-reboot](feed-deaf-after-receiver-reboot.md) | After a receiver's machine reboots, its feed hears nothing for 5 minutes | fixed |
| [feed-ignores-connections-past-256](feed-ignores-connections-past-256.md) | A listening feed never reads a sensor past its 256th connection, and says nothing | fixed |
| [feed-start-waits-for-frozen-node](feed-start-waits-for-frozen-node.md) | A feed that starts while one node is frozen does nothing for 15 s, and its spool goes late | fixed |
| [full-spool-never-recovers](full-spool-never-recovers.md) | A feed whose spool filled its disk never forwards again | fixed |
| [gpsd-greeting-hides-nmea](gpsd-greeting-hides-nmea.md) | gpsd's greeting makes a whole NMEA log pass for JSON | fixed |
| [link-joined-in-mid-line-never-read](link-joined-in-mid-line-never-read.md) | A feed that joined a link in the middle of a message could read nothing from it, and said so only in passing | fixed |
| [local-time-misdated-when-clocks-go-back](local-time-misdated-when-clocks-go-back.md) | With `--zone`, the hour that comes twice is dated an hour early | fixed |
| [log-hour-read-as-year](log-hour-read-as-year.md) | A syslog stamp's hour is read as the year | fixed |
| [marked-reports-give-observations](marked-reports-give-observations.md) | Extrapolated CAT010 reports, and buoys and shore stations in CoT, give observations | fixed |
| [mode-s-pushback-heading](mode-s-pushback-heading.md) | An aircraft in a pushback is tracked as if it moved nose first | fixed |
| [mode-s-zero-longitude-frames](mode-s-zero-longitude-frames.md) | Frames of zeros from some transponders make a phantom aircraft | fixed |
| [one-cut-line-stops-the-file](one-cut-line-stops-the-file.md) | One line that has lost its first bytes stops a whole log | fixed |
| [own-certificate-on-loopback](own-certificate-on-loopback.md) | With the operator's certificate, a node on loopback served TLS but advertised `http://` | fixed |
| [packed-time-read-as-1977](packed-time-read-as-1977.md) | A time such as 240314091510 was read as milliseconds, and so as 1977 | fixed |
| [refusal-not-durable](refusal-not-durable.md) | A power cut can lose both a feed's refused report and the record of its refusal | fixed |
| [saved-row-reported-muted](saved-row-reported-muted.md) | Saved reports are reported as refused, if their sensor is muted while replies are lost | fixed |
| [sbs-hour-late-after-summer-time](sbs-hour-late-after-summer-time.md) | A BaseStation link that was quiet while the clocks went back had all later reports refused as late | fixed |
| [sbs-multilateration-read-as-adsb](sbs-multilateration-read-as-adsb.md) | Multilateration in BaseStation MSG lines is read as ADS-B, which doubles the aircraft | fixed |
| [sender-close-race](sender-close-race.md) | A packet that is sent while the `Sender` closes never gets a receipt | fixed |
| [sentences-on-one-line](sentences-on-one-line.md) | AIS sentences with no line ends between them are dropped in silence | fixed |
| [small-datagrams-never-read](small-datagrams-never-read.md) | A UDP source with small datagrams is never read, and nobody is told | fixed |
| [small-gaps-in-file-and-datagram-fixes](small-gaps-in-file-and-datagram-fixes.md) | A heading such as "Longitude (°W)" is ignored, a GPS line hides SBS, and unended sentences are lost between datagrams | fixed |
| [supplier-kills-sender](supplier-kills-sender.md) | One bad answer from a token supplier stops a `Sender` for good | fixed |
| [tables-misread-since-fix](tables-misread-since-fix.md) | A fix to tables moved times that were headed as UTC, and flipped some latitudes | fixed |
| [udp-message-split-over-datagrams](udp-message-split-over-datagrams.md) | Messages that a bridge splits over datagrams are dropped | fixed |
| [unsent-reports-logged-as-unknown](unsent-reports-logged-as-unknown.md) | In a long outage, reports that never reached a node are reported as perhaps saved | fixed |

## Tests and tools

| bug | what went wrong | state |
| --- | --- | --- |
| [audit-expects-todays-names-in-playback](audit-expects-todays-names-in-playback.md) | The audit failed a sound cluster, since it held playback to today's names | fixed |
| [audit-sends-oversized-bodies](audit-sends-oversized-bodies.md) | On starved cores, the audit's sender posted its backlog as one body, and called the 413 untrue | fixed |
| [check-fails-after-a-correction](check-fails-after-a-correction.md) | `check` ends with no verdict if a supervisor has just corrected a track | fixed |
| [e8-overload-case-fails](e8-overload-case-fails.md) | On cores that other work shares, `harbor-watch faults overload` refuses up to 30% of the first coast's timely reports where it allows 1% | **open** |
| [flaky-client-and-feed-tests](flaky-client-and-feed-tests.md) | Two tests of the clients fail now and then on a busy machine | fixed |
| [flaky-console-test](flaky-console-test.md) | The console's browser test can fail on a busy machine | fixed |
| [g1-modest-sender-test-loosened](g1-modest-sender-test-loosened.md) | The test of a modest sender was halved to 2,000 rows a second when it failed | fixed |
| [g11-audit-blind-spots](g11-audit-blind-spots.md) | The outside audit did not judge distress, names, search, playback or the binary view, and passed over a store that it could not read back | fixed |
| [g2-reopening-test-removed](g2-reopening-test-removed.md) | The test that areas reopen beside another sender's flood was removed when it failed | fixed |
| [g3-overload-bounds-loosened](g3-overload-bounds-loosened.md) | Other bounds of the overload tests were loosened when the design changed | fixed |
| [g7-small-worlds-bounds](g7-small-worlds-bounds.md) | A few small worlds look different in a cluster, and the tests allow for that and for broken worlds | **open** |
| [g9-outage-test-avoids-neighbours](g9-outage-test-avoids-neighbours.md) | The test of a ten-minute outage had only ships that were 10 km apart | fixed |
| [node-help-crashes](node-help-crashes.md) | `harbor-watch node --help` crashed in the launcher | fixed |
| [playback-loses-a-name](playback-loses-a-name.md) | The audit took a former name that had passed the stated limit for lost | fixed |
| [score-prints-nan](score-prints-nan.md) | `score` printed NaN, and no reason, for a truth file whose times were in seconds | fixed |
