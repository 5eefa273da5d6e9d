# Bugs

There is a file for each bug: who found it, how it showed, its cause, its fix and its test. The open ones are also the [known issues](../../README.md#known-issues).
One that is shown to have no fix has a line `Manual`, which names the page that describes it.

## Saved data

| bug | what went wrong | state |
| --- | --- | --- |
| [a1-applied-twice-after-rewind](a1-applied-twice-after-rewind.md) | After a shard has lost records, a resent report can be applied twice if the shard that took over its cell is silent for 2 s | fixed |
| [a2-rewind-repeats-transfers](a2-rewind-repeats-transfers.md) | After a shard has lost records, reports and tracks that were on their way to it are applied again, so versions can repeat and ended tracks return | fixed |
| [a3-reused-seq-passes-for-repeat](a3-reused-seq-passes-for-repeat.md) | A different report with the same sensor, `seq`, cell and millisecond passes for a repeat once in 524,288 | fixed |
| [a4-one-id-listed-twice](a4-one-id-listed-twice.md) | Two different reports under one `seq` are both saved, and listed under one id, if they are in different cells or 8 s apart | fixed |
| [a5-lost-sector-taken-for-torn-write](a5-lost-sector-taken-for-torn-write.md) | On a cluster of one node, a sector lost from the very last write before a power cut goes unnoticed | fixed |
| [abandoned-files-unreadable](abandoned-files-unreadable.md) | The manual's steps cannot read what a replica has kept in abandoned/ | fixed |
| [adding-archive-deletes-history](adding-archive-deletes-history.md) | Adding an archive deleted at once what `history_hours` was keeping beyond its retention | fixed |
| [alert-drops-its-first-note](alert-drops-its-first-note.md) | An alert's 101st note deletes its first | fixed |
| [backlog-leaves-gap-in-trail](backlog-leaves-gap-in-trail.md) | A confirmed backlog never reaches the trail if the cell moves, or the worker dies, just after it | fixed |
| [backup-drops-newer-name](backup-drops-newer-name.md) | After a cluster had lost records, the next backup deleted the last copy of each name that had changed | fixed |
| [backup-floods-audit-log](backup-floods-audit-log.md) | A backup makes a deed for each minute of each shard, and so pushes out the audit log | fixed |
| [backup-forgets-cancellation-after-rewind](backup-forgets-cancellation-after-rewind.md) | After a start from old disks, the next backup erased cancellations, acknowledgements, deletions and last known positions | fixed |
| [backup-forgets-deeds](backup-forgets-deeds.md) | Each backup deleted the deeds that the cluster had dropped, though it had the last copy | fixed |
| [backup-forgets-notes-and-zones-after-rewind](backup-forgets-notes-and-zones-after-rewind.md) | After a cluster went back to old disks, the next backup erased the last copy of zones, notes and closes | fixed |
| [backup-forgets-shelving](backup-forgets-shelving.md) | After a start from old disks, the next backup erased a shelving, or the end of one | fixed |
| [backup-hides-damage-to-last-copy](backup-hides-damage-to-last-copy.md) | `backup` silently deleted its damaged last copy of what a cluster had lost | fixed |
| [backup-ignores-zone-put-again-before-finalize](backup-ignores-zone-put-again-before-finalize.md) | Before `finalize`, a zone that is put again after a start from old disks is restored in its superseded form | fixed |
| [backup-ignores-zone-put-again](backup-ignores-zone-put-again.md) | After a start from old disks, a zone that is put again is still restored in its superseded form | fixed |
| [backup-misses-alerts-that-overflow-meanwhile](backup-misses-alerts-that-overflow-meanwhile.md) | A backup lacked the closed alerts that moved to the overflow while it ran | fixed |
| [backup-omits-live-zones-after-right-disk-returns](backup-omits-live-zones-after-right-disk-returns.md) | After a run against an old disk, backups of the right one left out live zones and lists | fixed |
| [backup-shrinks-after-rewind](backup-shrinks-after-rewind.md) | After a cluster had lost records, the next backup deleted them from the backup too | fixed |
| [backup-unrestorable-after-going-back](backup-unrestorable-after-going-back.md) | One backup before `finalize` left a folder that the earlier release could never restore | fixed |
| [backup-with-holes](backup-with-holes.md) | A backup left out what expired while it ran, and the restored cluster claimed to have it | fixed |
| [bearings-dropped-below-limit](bearings-dropped-below-limit.md) | `/v1/bearings` drops sensors before there are 500 | fixed |
| [blank-founders-start-afresh](blank-founders-start-afresh.md) | Two blank founders of a grown cluster started a second history, which the cluster then served | fixed |
| [casualty-expires-without-archive](casualty-expires-without-archive.md) | With no archive, a casualty's observations expire with all others | fixed |
| [casualtys-neighbours-expire](casualtys-neighbours-expire.md) | With no archive, the record of a ship that ran a casualty down could expire within 40 minutes | fixed |
| [checkpoint-miscounts-its-minutes](checkpoint-miscounts-its-minutes.md) | A checkpoint could count one minute of history more than it held, and be unreadable with a sound checksum | fixed |
| [clock-step-wipes-history](clock-step-wipes-history.md) | Clocks that were slow for a moment made a full disk budget delete the newest observations | fixed |
| [closed-alerts-lost-without-archive](closed-alerts-lost-without-archive.md) | With no archive, a shard's closed alerts beyond 20,000 are lost, and beyond 60,000 also to a webhook that was down | fixed |
| [controller-histories-mixed](controller-histories-mixed.md) | After two starts from the same old disks, nodes could mix two histories of tokens and zones | fixed |
| [cut-off-change-undoes-later-one](cut-off-change-undoes-later-one.md) | A change that waited in a node that was cut off undid a later, confirmed one | fixed |
| [damaged-audit-object-reads-as-true](damaged-audit-object-reads-as-true.md) | A damaged or missing object of the audit log was read as true | fixed |
| [damaged-newer-disk-deleted](damaged-newer-disk-deleted.md) | A newer disk that came back damaged, after the others had gone back in time, had its files deleted | fixed |
| [deeds-dropped-beside-slow-archive](deeds-dropped-beside-slow-archive.md) | The audit log could drop deeds while a slow archive was taking them | fixed |
| [deeds-lost-in-unmounted-archive](deeds-lost-in-unmounted-archive.md) | Deeds were moved into an empty mount point, and were lost when the share returned | fixed |
| [deleted-zone-returns](deleted-zone-returns.md) | A change was made twice across a short cut, and undid a later one | fixed |
| [distress-hold-stays-behind](distress-hold-stays-behind.md) | The hold of distress stayed where the call began, so the rest of the casualty's way expired | fixed |
| [drain-deletes-abandoned](drain-deletes-abandoned.md) | Moving a replica off a node deletes what the node had kept in abandoned/ | fixed |
| [edit-just-after-rewind-restored-older](edit-just-after-rewind-restored-older.md) | What is edited between a start from old disks and the next backup is restored as it was before | fixed |
| [ended-track-forgotten-at-restart](ended-track-forgotten-at-restart.md) | After a shard had lost records, a track that had ended on another shard came back if that one had restarted | fixed |
| [environment-overrides-data](environment-overrides-data.md) | A command with `--data` acted on the cluster that `HARBOR_WATCH_URL` named | fixed |
| [expired-report-saved-after-cell-move](expired-report-saved-after-cell-move.md) | An `expired` report can still be saved if the clocks step back, and its cell moves or over ten minutes pass, while an attempt is held up | fixed |
| [expired-report-saved-after-clock-step](expired-report-saved-after-clock-step.md) | A report that was refused for good as `expired` was saved after the clocks stepped back | fixed |
| [false-calls-end-distress-holds](false-calls-end-distress-holds.md) | After 9,000 false calls real distress got no hold, and releasing holds made no room | fixed |
| [false-vouch-revives-tracks](false-vouch-revives-tracks.md) | After a vouch for disks that were in fact old copies, tracks that had since ended or been merged come back under their ids | **open** |
| [flood-costs-unacknowledged-casualty](flood-costs-unacknowledged-casualty.md) | With no archive, a casualty whose call comes amid a flood of false distress can lose part of her record until she is acknowledged | **open** |
| [flood-of-calls-costs-a-casualtys-record](flood-of-calls-costs-a-casualtys-record.md) | With no archive, a flood of false distress costs a real casualty its record | fixed |
| [forgotten-shard-overwritten-after-vouch](forgotten-shard-overwritten-after-vouch.md) | After a vouch for a disk from before a node was added, that node's shard is deleted when it returns | fixed |
| [forwarder-loses-fresh-reports](forwarder-loses-fresh-reports.md) | A forwarder that sends each ship's last AIS report lost fresh ones in every batch | fixed |
| [founder-founds-again](founder-founds-again.md) | A founder with an empty disk founded the cluster again, and saved observations were lost unseen | fixed |
| [hold-lacks-way-before-call](hold-lacks-way-before-call.md) | A hold of distress covered only two minutes of the casualty's way before its call | fixed |
| [hold-misses-backlog-of-trackless-casualty](hold-misses-backlog-of-trackless-casualty.md) | A casualty with no track was held only at its last place, if its positions came in a backlog | fixed |
| [hold-stops-following-casualty](hold-stops-following-casualty.md) | A hold of distress stopped following its casualty once it was edited, and lacked the casualty's earlier tracks | fixed |
| [init-ignores-set-data](init-ignores-set-data.md) | `init --set data=…` was accepted and had no effect | fixed |
| [kill-loses-unsaved-deeds](kill-loses-unsaved-deeds.md) | A deed that was done while the controller was away was lost if its node was killed | fixed |
| [large-state-skips-leap-until-finalize](large-state-skips-leap-until-finalize.md) | Until `finalize`, a cluster with over 32 MiB of state can mix two histories after a start from old disks | fixed |
| [larger-cluster-spoils-old-archive](larger-cluster-spoils-old-archive.md) | A cluster with more shards wrote into another's archive, and made it unreadable | fixed |
| [last-known-drops-ships-below-limit](last-known-drops-ships-below-limit.md) | `/v1/last-known` drops ships though there are fewer than 20,000 | fixed |
| [late-position-resent-after-a-minute](late-position-resent-after-a-minute.md) | A late position that is sent again over a minute later is stored again, under the same `seq` | fixed |
| [late-position-stored-twice](late-position-stored-twice.md) | A late position that was sent again at once was stored again, under another `seq` | fixed |
| [line-with-two-ids](line-with-two-ids.md) | A line that gave `seq` or `sensor` twice was known by the first to a busy gateway, and saved under the last | fixed |
| [locked-bucket-takes-nothing](locked-bucket-takes-nothing.md) | A bucket with Object Lock refused every upload | fixed |
| [lost-admin-token-rewrites-folder](lost-admin-token-rewrites-folder.md) | With `admin.token` gone, `cluster` and `init` overwrote a cluster's keys | fixed |
| [manifest-bit-loses-observations](manifest-bit-loses-observations.md) | One flipped bit in a store's manifest loses saved observations, and nothing says so | fixed |
| [memory-snapshot-loses-saved](memory-snapshot-loses-saved.md) | A virtual machine that is restored with its memory can lose saved reports, if the only other node that has them fails | **open** |
| [mended-log-not-put-back](mended-log-not-put-back.md) | A log file that was mended in damaged/ is never put back | fixed |
| [missing-segment-taken-for-expiry](missing-segment-taken-for-expiry.md) | A replica that had lost a segment of observations answered without it | fixed |
| [names-kept-for-fewer-ships](names-kept-for-fewer-ships.md) | The names of only about 65,000 ships were kept, where 100,000 are promised | fixed |
| [new-destination-erases-imo](new-destination-erases-imo.md) | Posting a ship's new destination erases its IMO number and draught | fixed |
| [newer-disk-returns-after-rewind](newer-disk-returns-after-rewind.md) | After all of a log's disks go back in time, a newer disk that is put back stops a shard, or throws out what has been saved since | fixed |
| [notes-are-lost-after-two-new-ids](notes-are-lost-after-two-new-ids.md) | A nameless ship that got a new id in each of two outages no longer led to the notes on her first | fixed |
| [notes-are-lost-with-formerly](notes-are-lost-with-formerly.md) | A nameless ship that gets a new id after an outage lost an officer's notes within minutes | fixed |
| [notes-erase-deeds-despite-archive](notes-erase-deeds-despite-archive.md) | An officer could erase everybody's deeds in seconds, even with a healthy archive | fixed |
| [old-release-restores-unreadable-zone](old-release-restores-unreadable-zone.md) | 0.12.0 restores a newer backup, but cannot read a zone whose exceptions were edited | fixed |
| [old-release-shrinks-distress-hold](old-release-shrinks-distress-hold.md) | Going back to 0.12.0 shrinks a hold of distress to the place of the call | fixed |
| [once-fast-clock-splices-histories](once-fast-clock-splices-histories.md) | If clocks had ever been fast at a boot, a returning disk was joined unseen to another history, and saved observations vanished | fixed |
| [overflow-deleted-after-rewind](overflow-deleted-after-rewind.md) | After the controller went back to old disks, a returning node deleted the last copies of old deeds and alerts | fixed |
| [own-deeds-pushed-out-without-archive](own-deeds-pushed-out-without-archive.md) | With no working archive, a user can push their own older deeds out of the audit log | fixed |
| [paused-change-undoes-later-one](paused-change-undoes-later-one.md) | A change that lay in a paused node undid a later, confirmed one | fixed |
| [read-only-restore-cannot-resume](read-only-restore-cannot-resume.md) | An interrupted restore from a folder that it could not write to had to begin anew if a backup had run since | fixed |
| [refusals-only-counted-on-full-disk](refusals-only-counted-on-full-disk.md) | On a nearly full disk a feed's refusals are only counted | fixed |
| [reheard-name-not-restored](reheard-name-not-restored.md) | After a cluster had lost a ship's new name, a restore brought that back even if the old one had been posted again since | fixed |
| [remade-shard-overwrites-first](remade-shard-overwrites-first.md) | A shard that was made again after a vouch deleted the only copy of the first | fixed |
| [repeated-note-dropped-after-merge](repeated-note-dropped-after-merge.md) | After two alerts are merged, a second note with the same words is confirmed and dropped | fixed |
| [replaced-node-takes-overflow-along](replaced-node-takes-overflow-along.md) | With no archive, replacing a lone node lost the older half of the audit log | fixed |
| [replacing-a-node-mid-upgrade-loses-overflow](replacing-a-node-mid-upgrade-loses-overflow.md) | With no archive, replacing a lone node by one of 0.14.0 could lose the older audit log | fixed |
| [restart-ends-wait-after-old-disks](restart-ends-wait-after-old-disks.md) | If nodes that booted from old disks were restarted while a shard waited for the others, ships could stay on two shards and be misplaced | fixed |
| [restart-reports-damage](restart-reports-damage.md) | A plain restart before a log's first checkpoint warns of damage, and leaves a folder to delete | fixed |
| [restore-beside-backup-cannot-finish](restore-beside-backup-cannot-finish.md) | A restore that overlapped a scheduled backup failed, and could not be run again | fixed |
| [restore-deletes-anothers-pin](restore-deletes-anothers-pin.md) | A restore that carried on could delete what another restore from the same backup still needed | fixed |
| [restore-drops-audit-holds-last-known](restore-drops-audit-holds-last-known.md) | A backup left out the audit log, the holds and the last known positions | fixed |
| [restore-drops-twin-segments](restore-drops-twin-segments.md) | A restore left out observations on a quiet coast, and exited with 0 | fixed |
| [restore-reopens-closed-call](restore-reopens-closed-call.md) | A restore brought a closed MAYDAY back as active, if its shard had dropped it between two backups | fixed |
| [returning-disk-is-truncated](returning-disk-is-truncated.md) | A disk that returns after a vouch is cut back if it has no checkpoint in the lost stretch | fixed |
| [returning-disk-overwritten-by-copy](returning-disk-overwritten-by-copy.md) | A disk that returns after a vouch is overwritten once the others' logs have been cut | fixed |
| [returning-node-outranks-rewound-cluster](returning-node-outranks-rewound-cluster.md) | After all disks of a log go back in time, a node that had joined it meanwhile throws out what has been saved since | fixed |
| [returning-replica-not-set-aside](returning-replica-not-set-aside.md) | After a vouch, a disk that comes back loses the observations that only it holds | fixed |
| [reused-seq-in-split-cell-after-restart](reused-seq-in-split-cell-after-restart.md) | Just after a worker had restarted, a reused `seq` in a cell that two shards share could be saved twice | fixed |
| [reused-seq-in-split-cell](reused-seq-in-split-cell.md) | A reused `seq` is saved twice within one 18 km cell, once two shards share that cell | fixed |
| [revived-rows-before-finalize](revived-rows-before-finalize.md) | Until an upgrade from 0.12.0 is finalized, a backup takes in a deleted zone or note that old disks have brought back | fixed |
| [rollback-drops-names](rollback-drops-names.md) | An earlier build of 0.9.0 opened a later build's data folder, and showed none of its names | fixed |
| [s3-default-port-breaks-signature](s3-default-port-breaks-signature.md) | With :80 or :443 in the endpoint, every request to S3 was signed wrongly | fixed |
| [same-boot-second-before-finalize](same-boot-second-before-finalize.md) | Until an upgrade from 0.12.0 is finalized, two boots from one snapshot whose clocks read the same second can have their histories joined | fixed |
| [same-note-twice-replaces-the-first](same-note-twice-replaces-the-first.md) | Writing the same note on a track a second time deleted the first | fixed |
| [saved-name-is-dropped](saved-name-is-dropped.md) | A name was answered as saved, and never written, on a node whose copy was a moment old | fixed |
| [saved-report-refused-after-clock-leap](saved-report-refused-after-clock-leap.md) | A report that was saved could be refused as late, if its worker changed while most clocks leapt ahead | fixed |
| [saved-row-reported-late-by-wrong-clock](saved-row-reported-late-by-wrong-clock.md) | The Java sender reports a saved row as late if its machine's clock is off | fixed |
| [second-founding-deletes-held-record](second-founding-deletes-held-record.md) | A second founding took over the first's archive, and deleted all that its holds kept | fixed |
| [second-vouch-splices-two-histories](second-vouch-splices-two-histories.md) | Two vouches for different disks splice two histories, and lose saved observations unseen | fixed |
| [seq-reused-in-another-cell](seq-reused-in-another-cell.md) | If a sensor gives one `seq` to two different reports, both can be kept | **open** |
| [shard-added-mid-upgrade-splices-histories](shard-added-mid-upgrade-splices-histories.md) | A shard that is added during an upgrade can lose saved observations after going back to 0.12.0 and to old disks | fixed |
| [shorter-retention-deletes-deeds-at-once](shorter-retention-deletes-deeds-at-once.md) | One node's shorter retention deleted the archived audit log within a minute | fixed |
| [slow-boot-before-going-back](slow-boot-before-going-back.md) | A boot with a slow clock before `finalize` can leave 0.12.0 unable to tell two histories apart, if the cluster then goes back | fixed |
| [slow-boot-clock-loses-saved](slow-boot-clock-loses-saved.md) | After a boot with slow clocks, one returning disk threw out saved observations, or stopped a shard | fixed |
| [slow-feed-misdates-outage](slow-feed-misdates-outage.md) | A feed with a slow clock that started during an outage stored the outage's positions with that clock's times | fixed |
| [smaller-cluster-drops-restored-alerts](smaller-cluster-drops-restored-alerts.md) | A restore into a cluster with fewer shards succeeded, and then deleted the closed alerts beyond 20,000 a shard | fixed |
| [term-without-checksum](term-without-checksum.md) | A flipped bit in a replica's stored term is believed | fixed |
| [two-boots-can-share-an-era](two-boots-can-share-an-era.md) | Until an upgrade from 0.12.0 is finalized, two boots from the same old disks have their histories joined once in ten thousand | fixed |
| [two-nodes-under-one-id](two-nodes-under-one-id.md) | `add` in an old copy of the cluster's folder gave out a live node's id, and plain restarts then lost saved observations | fixed |
| [unknown-keys-pass-in-silence](unknown-keys-pass-in-silence.md) | A report with a misspelt key is saved in silence, and a read with a misspelt filter gives everything | fixed |
| [unreadable-backup-file-stops-restore](unreadable-backup-file-stops-restore.md) | One unreadable file stopped a whole restore, even with `--skip-damaged` | fixed |
| [untraced-losses-after-faults](untraced-losses-after-faults.md) | After kills on few cores, a shelving was once lost, and playback has lacked a track | **open** |
| [upgrade-counts-outage-as-age](upgrade-counts-outage-as-age.md) | An upgrade from 0.6.0 counts an earlier outage as age, and can delete observations that were to be kept | fixed |
| [watch-list-loses-entries](watch-list-loses-entries.md) | Two supervisors who add to a watch list at once lose one entry | fixed |
| [webhook-loses-closed-alerts-without-archive](webhook-loses-closed-alerts-without-archive.md) | With no archive, a webhook that was down never gets a shard's closed alerts beyond 20,000 | fixed |
| [webhook-misses-closed-alerts](webhook-misses-closed-alerts.md) | Closed alerts beyond 20,000 never reached a webhook that was down, and could miss a healthy archive | fixed |
| [week-old-backup-restores-to-nothing](week-old-backup-restores-to-nothing.md) | A restore reported success for history that the cluster deleted at once | fixed |
| [zone-save-undoes-colleague](zone-save-undoes-colleague.md) | Saving a zone undoes a colleague's change, or brings a deleted zone back | fixed |

## Distress

| bug | what went wrong | state |
| --- | --- | --- |
| [acknowledge-ignores-clicks](acknowledge-ignores-clicks.md) | Acknowledge ignores clicks in silence while alerts arrive | fixed |
| [acknowledged-distress-has-no-row](acknowledged-distress-has-no-row.md) | Behind 200 waiting alerts, an acknowledged distress call has no row | fixed |
| [acknowledged-storm-hides-new-caller](acknowledged-storm-hides-new-caller.md) | Once a storm of calls is acknowledged, a further caller sounds nothing | fixed |
| [added-shard-forgets-cancellations](added-shard-forgets-cancellations.md) | The shards of an added node knew no earlier cancellation or close | fixed |
| [ageless-cancellation-ends-later-call](ageless-cancellation-ends-later-call.md) | A cancellation with no `signal_age_ms` ends a call that is dated up to 5 s after it | fixed |
| [air-emergency-without-fix](air-emergency-without-fix.md) | An aircraft or a drone that loses its fix and then signals an emergency is never marked | fixed |
| [aircraft-squawking-7700-gets-a-track-each-scan](aircraft-squawking-7700-gets-a-track-each-scan.md) | A nameless aircraft that comes into view squawking 7700 leaves a new alarm with every scan | fixed |
| [alarm-follows-close-lifeboat-under-way](alarm-follows-close-lifeboat-under-way.md) | If radar first saw a lifeboat within 60 m of a silent casualty under way, or 40 m at rest, the alarm could end up away from her | fixed |
| [alarm-goes-on-with-close-companion](alarm-goes-on-with-close-companion.md) | If a boat sinks with another within about 40 m on the same course, its alarm now and then goes on with the other | fixed |
| [alarm-leaves-its-ship-for-a-better-fit](alarm-leaves-its-ship-for-a-better-fit.md) | An alarm left its own ship once she had sailed on and stopped, or for the track of her own repeated call | fixed |
| [alarm-misjudges-a-very-close-lifeboat](alarm-misjudges-a-very-close-lifeboat.md) | With a lifeboat 30 m from a silent casualty, one or two alarms in a hundred still end up away from her | **open** |
| [alarm-sails-off-with-lifeboat](alarm-sails-off-with-lifeboat.md) | When a casualty sank, her alarm could pass to a lifeboat that radar first saw beside her, and sail away with it | fixed |
| [alarm-stays-behind-when-companion-goes](alarm-stays-behind-when-companion-goes.md) | A silent casualty under way sailed on without her alarm once the echo of a boat beside her ceased | fixed |
| [asterix-emergency-without-position](asterix-emergency-without-position.md) | An ASTERIX record's emergency is dropped with its missing or extrapolated position | fixed |
| [asterix-leaves-out-distress](asterix-leaves-out-distress.md) | Beyond 65,536 tracks, `asterix` may leave out one in distress | fixed |
| [atak-cancel-after-feed-restart](atak-cancel-after-feed-restart.md) | ATAK's cancellation is lost if it names no sender and the feed has not heard its alert | fixed |
| [atak-cancel-after-reconnect](atak-cancel-after-reconnect.md) | ATAK's cancellation is lost if it comes on another connection than its alert | fixed |
| [b6-playback-misdates-distress](b6-playback-misdates-distress.md) | Playback missed a short emergency, and gave others up to a minute early | fixed |
| [backlog-loses-mayday](backlog-loses-mayday.md) | After a link stalls, an older DSC cancellation swallows a newer MAYDAY text | fixed |
| [beacon-after-cancel-never-listed](beacon-after-cancel-never-listed.md) | For 15 minutes after a cancellation, a feed cancelled the craft's new calls itself | fixed |
| [beacon-sounds-twice-after-takeover](beacon-sounds-twice-after-takeover.md) | A beacon on a shard's edge raises a second alert after a change of worker | fixed |
| [call-in-unforeseen-words-unseen](call-in-unforeseen-words-unseen.md) | A safety text that told of trouble with none of the known words for it reached no officer | fixed |
| [call-misses-identified-track](call-misses-identified-track.md) | A call from a ship that a supervisor has identified raises its alarm on a second track | fixed |
| [call-misses-later-namesake](call-misses-later-namesake.md) | A call with no position reaches only the first of two namesakes to appear | fixed |
| [call-stays-on-calm-namesake](call-stays-on-calm-namesake.md) | A call from a silent shard's ship stayed on a calm namesake some miles off, and a nameless one kept two alerts | fixed |
| [call-stays-on-near-namesake](call-stays-on-near-namesake.md) | A call stayed on a namesake 8 km off though its casualty was then heard on the spot, and the namesake could cancel it | fixed |
| [call-swallowed-after-clock-is-put-back](call-swallowed-after-clock-is-put-back.md) | After a fast clock is put back, its old cancellation hides or ends its new call | fixed |
| [call-without-any-position](call-without-any-position.md) | A distress call that had no position was only logged, if its feed had never heard where the craft was | fixed |
| [call-without-line-end-held](call-without-line-end-held.md) | On TCP, a distress sentence with no line end waits for the next sentence | fixed |
| [calls-out-of-order-after-outage](calls-out-of-order-after-outage.md) | If the cluster is away or paused, or two feeds hear a ship, an alarm can stay on a ship that has cancelled, until it runs out | fixed |
| [cancel-stalls-calls-beside-dead-shard](cancel-stalls-calls-beside-dead-shard.md) | Beside a dead shard, an old cancellation holds up a feed's new calls for up to 34 s | fixed |
| [cancellation-dropped-beside-dead-shard](cancellation-dropped-beside-dead-shard.md) | A cancellation is confirmed, and dropped, while its ship's shard has no majority | fixed |
| [cancellation-lost-at-shard-edge](cancellation-lost-at-shard-edge.md) | A saved cancellation ends no alarm if its rough position lies across a shard's edge | fixed |
| [cancellation-misses-call-with-its-own-track](cancellation-misses-call-with-its-own-track.md) | A ship's cancellation does not end its call, if a wrong position gave that call a track of its own | fixed |
| [cancellation-undone-by-other-feed](cancellation-undone-by-other-feed.md) | A saved cancellation is undone within seconds by a feed that did not hear it | fixed |
| [cancellation-waits-behind-full-call](cancellation-waits-behind-full-call.md) | A feed's cancellation waits for ever behind another craft's call that gets `full` | fixed |
| [cancellations-copy-ends-namesakes-alarm](cancellations-copy-ends-namesakes-alarm.md) | A second copy of one ship's cancellation ends the alarm of a far namesake | fixed |
| [cancelled-alarm-stays](cancelled-alarm-stays.md) | A cancelled alarm stays if the call's position was far off, or the ship's clock is fast | fixed |
| [cancelled-call-leaves-no-trace](cancelled-call-leaves-no-trace.md) | A MAYDAY whose cancellation arrives first leaves no alert | fixed |
| [cancelled-call-raised-later](cancelled-call-raised-later.md) | A call without a position outlived a cancellation that had one, and was later raised on the ship | fixed |
| [cancelled-call-returns-after-restore](cancelled-call-returns-after-restore.md) | After a restore, a repeat of a cancelled call raises a new emergency | fixed |
| [capitals-make-another-identity](capitals-make-another-identity.md) | A beacon that is written in capitals raises nothing, and an aircraft is live twice | fixed |
| [casualties-miscounted-after-kills-in-upgrade](casualties-miscounted-after-kills-in-upgrade.md) | A kill soon after a long outage ended silent tracks, and casualties of 0.9.0 then got no alert | fixed |
| [click-acknowledges-unread-mayday](click-acknowledges-unread-mayday.md) | A click meant for a routine text acknowledged the same ship's MAYDAY | fixed |
| [close-ends-another-casualtys-alert](close-ends-another-casualtys-alert.md) | Closing a raft's alert ends the alerts of other ships | fixed |
| [close-of-merged-alert-is-lost](close-of-merged-alert-is-lost.md) | Closing an alert that has just been merged gets 200, but nothing is kept | fixed |
| [close-swallows-a-nearby-rafts-call](close-swallows-a-nearby-rafts-call.md) | A close swallows the late call of another raft nearby | fixed |
| [close-swallows-delayed-fire-text](close-swallows-delayed-fire-text.md) | A delayed text or call is dropped if a later, different one of its ship has been closed | fixed |
| [closed-call-is-placed-again-mid-upgrade](closed-call-is-placed-again-mid-upgrade.md) | During an upgrade from 0.14.0, the repeat of a closed call can be answered `placed`, and not `over` | **open** |
| [closed-call-raised-again](closed-call-raised-again.md) | A repeat of a closed call raises a new emergency once its ship has a track on another shard | fixed |
| [console-1-merge-cancels-beacon](console-1-merge-cancels-beacon.md) | A merge into a quiet beacon cancels its alarm | fixed |
| [console-14-search-error-stays](console-14-search-error-stays.md) | A search made in an outage leaves its error over the distress bar for good | fixed |
| [console-2-call-lost-while-away](console-2-call-lost-while-away.md) | A single distress call is gone after 15 s, so a console that was away never shows it | fixed |
| [console-3-false-times-of-distress](console-3-false-times-of-distress.md) | Playback and exports give false times for distress | fixed |
| [console-4-silent-casualty-leaves-playback](console-4-silent-casualty-leaves-playback.md) | A ship that goes silent in distress leaves playback after some minutes | fixed |
| [console-5-alarm-unnoticed](console-5-alarm-unnoticed.md) | A new alarm can be out of sight, or count as acknowledged already | fixed |
| [console-9-year-stops-console](console-9-year-stops-console.md) | One digit too many in a year stops the whole console, with its distress bar | fixed |
| [corrected-clock-cannot-cancel](corrected-clock-cannot-cancel.md) | A sensor whose fast clock has been corrected cannot cancel its earlier call, and is answered `over` | fixed |
| [csv-default-status-read-as-sart](csv-default-status-read-as-sart.md) | A table that spells out the default status in the standard's words puts every ship in distress | fixed |
| [csv-squawk-without-position-dropped](csv-squawk-without-position-dropped.md) | A table's distress is dropped if its row has no position | fixed |
| [day-old-cancellation-refused](day-old-cancellation-refused.md) | A late cancellation that is over a day old is refused, though its call is taken | fixed |
| [distress-in-backlog-refused-as-late](distress-in-backlog-refused-as-late.md) | Distress early in a long stall is refused as late, and raises no alarm | fixed |
| [distress-invented-from-text](distress-invented-from-text.md) | A text about another ship's distress puts its sender in distress | fixed |
| [distress-lost-in-cluster-outage](distress-lost-in-cluster-outage.md) | A call that a feed heard while the cluster was away for over 30 s never raised an alarm | fixed |
| [distress-lost-on-second-receiver](distress-lost-on-second-receiver.md) | A squawk that only the slower of two receivers hears is never shown | fixed |
| [distress-missing-from-cot-and-binary](distress-missing-from-cot-and-binary.md) | TAK got a rescue beacon as an ordinary contact, and the default binary stream had no distress | fixed |
| [distress-sails-off-with-another-boat](distress-sails-off-with-another-boat.md) | When a ship in distress falls silent, its alarm sails off with another boat | fixed |
| [distress-saved-but-never-shown](distress-saved-but-never-shown.md) | A distress call with a rough or repeated position is saved and never shown | fixed |
| [distress-without-new-position](distress-without-new-position.md) | A MAYDAY or a DSC alert is never shown if no position follows it | fixed |
| [doubt-outlasts-two-relays-cancellations](doubt-outlasts-two-relays-cancellations.md) | An alert with `doubt` stays active though both of the relays that brought its call bring the cancellation | fixed |
| [drills-raise-alarms-since-fix](drills-raise-alarms-since-fix.md) | A fix to safety texts had drills, acknowledgements and some cancellations raise an alarm | fixed |
| [dsc-alert-held-behind-gps](dsc-alert-held-behind-gps.md) | A radio's alert waits for minutes if the radio has sent only its own fixes before | fixed |
| [dsc-alert-wiped-by-ais](dsc-alert-wiped-by-ais.md) | A DSC alert ends after 15 s if the ship's AIS comes over another connection | fixed |
| [dsc-before-first-date](dsc-before-first-date.md) | A DSC alert before a log's first date is put on the wrong day | fixed |
| [dsc-cancel-never-reaches-track](dsc-cancel-never-reaches-track.md) | A cancelled DSC alert stays on the screen for half an hour if the boat has no AIS | fixed |
| [dsc-cancel-read-as-alert](dsc-cancel-read-as-alert.md) | A ship's cancellation in format 12 is read as a new alert | fixed |
| [dsc-expansion-ignored](dsc-expansion-ignored.md) | A boat without AIS is shown up to 2 km from where its DSC alert puts it | fixed |
| [dsc-expansion-withdraws-another-alert](dsc-expansion-withdraws-another-alert.md) | With two radios on one UDP port, a ship's exact position can wipe out another ship's alert | fixed |
| [dsc-relay-of-unknown-ship](dsc-relay-of-unknown-ship.md) | A relayed DSC alert is dropped if the ship in distress has no known MMSI | fixed |
| [duplicate-alert-outlives-close](duplicate-alert-outlives-close.md) | A call that was repeated beside a silent shard stayed an emergency after its alert had been closed | fixed |
| [e4-distress-unsaved-in-flood](e4-distress-unsaved-in-flood.md) | In a plain JSON flood on three nodes that share one core, reports of distress go unconfirmed | fixed |
| [early-cancellation-ends-a-namesakes-call](early-cancellation-ends-a-namesakes-call.md) | A cancellation with no position ends a late call, though two namesakes are live | fixed |
| [early-cancellation-forgotten](early-cancellation-forgotten.md) | A cancelled call can still raise an alarm if its boat had no track and the call comes after its cancellation | fixed |
| [emergency-kinds-take-turns](emergency-kinds-take-turns.md) | When two sensors give one object different kinds of emergency, its alarm changes kind with each report | fixed |
| [far-namesake-cancels-by-call](far-namesake-cancels-by-call.md) | A far namesake's cancellation ends a real alarm if it comes as a call or a late position | fixed |
| [fast-clock-cancellation-ends-later-call](fast-clock-cancellation-ends-later-call.md) | If a sender's clock is fast, a repeated cancellation ends a later call | fixed |
| [fast-feed-after-a-cut-sounds-old-calls](fast-feed-after-a-cut-sounds-old-calls.md) | After a short cut of its link, a feed with a fast clock sounds ended calls anew with no `doubt`, and holds a cancellation for a minute | **open** |
| [feed-drops-maydays-words](feed-drops-maydays-words.md) | A feed passed on a MAYDAY without its words, so new ones neither showed nor sounded | fixed |
| [feed-forgets-distress](feed-forgets-distress.md) | A MAYDAY ends when a connection is made again, or never shows if the ship is heard by another source | fixed |
| [feed-marks-far-namesake-in-distress](feed-marks-far-namesake-in-distress.md) | A DSC alert makes a feed put a calm namesake far away in distress | fixed |
| [feed-merges-nameless-calls](feed-merges-nameless-calls.md) | In an outage, a feed drops one of two nameless casualties that are miles apart | fixed |
| [feed-moves-cancellation-onto-casualty](feed-moves-cancellation-onto-casualty.md) | A feed moves a far namesake's cancellation onto a casualty, whose alarm ends | fixed |
| [frozen-node-delays-call](frozen-node-delays-call.md) | A frozen node can delay a call without a position by 15 s | fixed |
| [full-audit-room-refuses-mayday](full-audit-room-refuses-mayday.md) | An officer whose room in the audit log was full could not enter a MAYDAY | fixed |
| [full-spool-drops-call-in-silence](full-spool-drops-call-in-silence.md) | On a full disk a feed's waiting call is not spooled, and a restart loses it in silence | fixed |
| [future-distress-raises-nothing](future-distress-raises-nothing.md) | Distress from a sender with a fast clock was refused as `future`, and raised no alert | fixed |
| [hours-old-call-raised-as-new](hours-old-call-raised-as-new.md) | An old call or cancellation without a position counted as new, whatever its age | fixed |
| [identified-casualty-cannot-cancel](identified-casualty-cannot-cancel.md) | Once a supervisor has corrected a casualty's identity, no cancellation ends its alarm | fixed |
| [identify-lets-stranger-cancel](identify-lets-stranger-cancel.md) | After a supervisor has identified a ship, another craft's cancellation ends its alarm | fixed |
| [identify-still-ends-other-call](identify-still-ends-other-call.md) | Under a wrong `identify`, a craft could cancel a nameless boat's alarm, or end another's by repeating its own cancellation | fixed |
| [identify-taken-back-leaves-a-mayday](identify-taken-back-leaves-a-mayday.md) | An identity that is taken back turns a boat's PAN-PAN into a MAYDAY with no words | fixed |
| [identify-taken-back-takes-the-mayday](identify-taken-back-takes-the-mayday.md) | Taking back an identity takes an officer's MAYDAY off the track that she chose | fixed |
| [java-view-drops-distress](java-view-drops-distress.md) | The Java client's view does not say which tracks are in distress | fixed |
| [joined-call-of-unheard-namesake](joined-call-of-unheard-namesake.md) | If a casualty with no track and a namesake within 12 km both called, they shared one alert, which the namesake could cancel | fixed |
| [large-body-refused-with-its-distress](large-body-refused-with-its-distress.md) | In a flood, a body of over 32 KiB gets 503 unread, and the distress in it is lost | fixed |
| [late-beacon-raises-nothing](late-beacon-raises-nothing.md) | A beacon that reached a feed 16 minutes late raised nothing | fixed |
| [late-call-ties-casualty-to-far-namesake](late-call-ties-casualty-to-far-namesake.md) | After one late call, a casualty's fresh call goes to a far namesake, which can then cancel it | fixed |
| [late-cancellation-ends-later-fire-text](late-cancellation-ends-later-fire-text.md) | A late cancellation ends a later text of fire, if a routine text followed that | fixed |
| [late-copy-ends-call-under-identify](late-copy-ends-call-under-identify.md) | Under a wrong `identify`, a late copy of an old call ended the new one, and an alarm stood though both had cancelled | fixed |
| [late-distress-not-renewed](late-distress-not-renewed.md) | Of several nameless casualties in a backlog only one was raised, and BaseStation lines over 7.5 minutes old were misdated | fixed |
| [late-distress-refused-without-controller](late-distress-refused-without-controller.md) | Without the controller, distress among late positions got 429, and its alert came up to 15 s late | fixed |
| [late-feed-distress-waits-for-dead-shard](late-feed-distress-waits-for-dead-shard.md) | While one shard is down, `feed --late` passes on no distress | fixed |
| [late-feed-falls-behind](late-feed-falls-behind.md) | `feed --late` falls ever further behind a steady stream, and distress waits in its queue | fixed |
| [late-mayday-loses-position](late-mayday-loses-position.md) | A MAYDAY by satellite has no position, though its ship was heard a minute before | fixed |
| [late-namesake-misses-unplaced-call](late-namesake-misses-unplaced-call.md) | A call with no position never reached a namesake that appeared under 10 s before the other cancelled | fixed |
| [later-call-position-dropped](later-call-position-dropped.md) | A casualty's newer, sharper position is confirmed and thrown away | fixed |
| [lesser-call-erases-man-overboard](lesser-call-erases-man-overboard.md) | A call of man overboard vanishes from its alert after a minute, if the ship goes on signalling distress | fixed |
| [lone-acknowledged-call-scrolls-away](lone-acknowledged-call-scrolls-away.md) | An acknowledged call that heads the list, or a rule's emergency, has no button | fixed |
| [lost-casualty-leaves-emergencies](lost-casualty-leaves-emergencies.md) | When a silent casualty's track ends, it leaves `/v1/emergencies` and TAK's alarm is cancelled | fixed |
| [lost-track-moves-officers-position](lost-track-moves-officers-position.md) | When its track ends, or in a restore, an officer's call moves to the track's last place | fixed |
| [man-overboard-sails-off-with-ship](man-overboard-sails-off-with-ship.md) | A nameless man overboard 10 m from a ship sails away on her track | fixed |
| [mask-lets-car-take-person-overboard](mask-lets-car-take-person-overboard.md) | Beside a masked road, a car drove off with the alarm of a person overboard | fixed |
| [mavlink-camera-hides-emergency](mavlink-camera-hides-emergency.md) | A camera's heartbeat hides its drone's emergency | fixed |
| [mavlink-utm-state-wipes-emergency](mavlink-utm-state-wipes-emergency.md) | A drone's Remote ID emergency is wiped by its next UTM message | fixed |
| [mayday-correction-cancels-alarm](mayday-correction-cancels-alarm.md) | A text that corrected a MAYDAY cancelled it | fixed |
| [mayday-dropped-by-decoders](mayday-dropped-by-decoders.md) | Some texts that begin with MAYDAY are dropped, or read as a cancellation | fixed |
| [mayday-fails-behind-a-balanced-address](mayday-fails-behind-a-balanced-address.md) | Behind one address, an officer cannot enter a MAYDAY while a node is frozen or has lost power | fixed |
| [mayday-misses-its-track-while-shard-is-down](mayday-misses-its-track-while-shard-is-down.md) | A MAYDAY never reaches the chosen track if that track's shard is silent | fixed |
| [mayday-on-one-track-sounds-for-namesake](mayday-on-one-track-sounds-for-namesake.md) | A MAYDAY that names one track also puts her namesake in distress | fixed |
| [mayday-put-at-older-position](mayday-put-at-older-position.md) | A MAYDAY is put at the position that arrived last, and not at the newest | fixed |
| [mayday-shows-the-pan-pans-words](mayday-shows-the-pan-pans-words.md) | A MAYDAY shows the words of the PAN-PAN before it | fixed |
| [mayday-text-dropped](mayday-text-dropped.md) | A MAYDAY text is dropped if it holds a word such as DRILL, RECEIVED or RELAY | fixed |
| [mayday-with-new-words-stays-silent](mayday-with-new-words-stays-silent.md) | A call with new words of trouble does not sound an acknowledged alert | fixed |
| [merge-that-ends-across-an-edge-keeps-pan-pan](merge-that-ends-across-an-edge-keeps-pan-pan.md) | If a wrong merge ended with the two boats on two shards, one's PAN-PAN stayed on the other | fixed |
| [merged-ship-in-distress-is-live-twice](merged-ship-in-distress-is-live-twice.md) | A merged ship that signalled distress was two live tracks with one MMSI | fixed |
| [merged-tracks-merge-two-maydays](merged-tracks-merge-two-maydays.md) | Two MAYDAYs that officers entered for two boats become one if the tracker merges their tracks | fixed |
| [missed-scans-leave-mayday-behind](missed-scans-leave-mayday-behind.md) | A nameless casualty that scans missed for 20 s sailed on with no alarm | fixed |
| [mistaken-identify-ends-other-call](mistaken-identify-ends-other-call.md) | While a wrong `identify` joined two callers, the cancellation of one ended the other's call | fixed |
| [mistaken-identify-keeps-distress](mistaken-identify-keeps-distress.md) | After a mistaken `identify` is put right, the distress alert stays on the wrong boat | fixed |
| [mode-s-7700-without-adsb](mode-s-7700-without-adsb.md) | Squawk 7700 in raw Mode S is dropped if the aircraft has no ADS-B | fixed |
| [mode-s-manual-distress-ignored](mode-s-manual-distress-ignored.md) | ADS-B version 3's distress that is set off by hand raises no alarm | fixed |
| [more-safety-texts-misjudged](more-safety-texts-misjudged.md) | "MOB MOB MOB" raised no alarm, and "ROGER MAYDAY" raised one | fixed |
| [nameless-call-cannot-be-cancelled](nameless-call-cannot-be-cancelled.md) | The cancellation of a call with no identity is answered `over`, and does nothing | fixed |
| [nameless-callers-count-as-one](nameless-callers-count-as-one.md) | Two nameless callers 1.2 km apart get one alert | fixed |
| [nameless-distress-never-ends](nameless-distress-never-ends.md) | The alarm of an aircraft with no identity never ends | fixed |
| [namesake-cancels-anothers-alarm](namesake-cancels-anothers-alarm.md) | A cancellation from a second ship with the same MMSI, some kilometres off, ends the casualty's alarm | fixed |
| [namesake-cancels-called-casualty](namesake-cancels-called-casualty.md) | A far namesake's cancellation ends the alarm of a casualty that is known only by its call | fixed |
| [namesake-cancels-seldom-heard-casualty](namesake-cancels-seldom-heard-casualty.md) | A far namesake's cancellation ends a real alarm if either ship has sent only one fix | fixed |
| [namesake-cancels-through-feed](namesake-cancels-through-feed.md) | A second ship with the same MMSI ends a real alarm when a feed hears its cancellation | fixed |
| [namesake-within-12-km-ends-reported-distress](namesake-within-12-km-ends-reported-distress.md) | A namesake within 12 km ended the alarm of a casualty that had a track of its own | fixed |
| [network-delays-undated-cancellation](network-delays-undated-cancellation.md) | A cancellation with no `time` that the network holds up can end a later call | fixed |
| [new-ca-makes-outputs-forget](new-ca-makes-outputs-forget.md) | After `remove`, the new `ca.pem` made `cot`, `nmea` and `asterix` forget what their receivers had been told | fixed |
| [new-call-between-two-polls](new-call-between-two-polls.md) | A new call stays acknowledged if it follows a cancellation within a few seconds | fixed |
| [new-call-missing-from-emergencies](new-call-missing-from-emergencies.md) | One sender's old calls keep every new call out of `/v1/emergencies` | fixed |
| [new-call-silent-if-cancellation-is-late](new-call-silent-if-cancellation-is-late.md) | A new call stayed under the old acknowledgement if it overtook the last one's cancellation | fixed |
| [new-call-stays-acknowledged](new-call-stays-acknowledged.md) | A new call comes up as acknowledged if the console missed the end of the one before | fixed |
| [new-worker-holds-back-distress](new-worker-holds-back-distress.md) | Around a node's death, a new alert of distress waits 1.2 s for a twin that it cannot have | fixed |
| [officers-mayday-lapses](officers-mayday-lapses.md) | An officer's MAYDAY leaves the map after 15 minutes | fixed |
| [officers-note-silences-next-mayday](officers-note-silences-next-mayday.md) | Once an officer's mark is in an alert, the ship's next MAYDAY makes no sound | fixed |
| [old-acknowledgement-silences-merged-alert](old-acknowledgement-silences-merged-alert.md) | An acknowledgement of a merged alert silences words of trouble that came after it | fixed |
| [old-action-covers-new-call](old-action-covers-new-call.md) | An action on an older version ends or silences a new call that has sounded the alert again | fixed |
| [old-cancellation-ends-new-mayday](old-cancellation-ends-new-mayday.md) | A stalled receiver's old cancellation ended a newer MAYDAY, and its old MAYDAY undid a cancellation | fixed |
| [old-cancellation-ends-restored-call](old-cancellation-ends-restored-call.md) | After a restore, a cancellation ends a call that was made after it | fixed |
| [old-cancellation-of-one-feed-ends-new-call](old-cancellation-of-one-feed-ends-new-call.md) | One feed's old cancellation ends a newer call that another feed heard | fixed |
| [old-shelve-undoes-unshelving](old-shelve-undoes-unshelving.md) | A shelve that waited in a paused node undoes the end of that shelving | fixed |
| [old-wild-fix-invents-casualty](old-wild-fix-invents-casualty.md) | Just after one wild fix, a call with no position raises a second alert there, and needs a position to be cancelled | **open** |
| [one-casualty-sounds-twice](one-casualty-sounds-twice.md) | One casualty can sound twice: a beacon beside a camera's report, or a call that races her first fix | **open** |
| [order-across-a-small-clock-step](order-across-a-small-clock-step.md) | If a clock is put back between a call and its cancellation, so that this is dated first, the alarm may stay | unavoidable |
| [overboard-alarm-leaves-tracked-swimmer](overboard-alarm-leaves-tracked-swimmer.md) | A swimmer who is tracked and then flagged drifts away from his alarm | fixed |
| [overtaken-call-of-one-sensor-sounds-again](overtaken-call-of-one-sensor-sounds-again.md) | A call that its own sensor's cancellation overtakes raises a second alert | fixed |
| [pair-raises-closed-call-again](pair-raises-closed-call-again.md) | The second feed of a redundant pair raises a closed MAYDAY again | fixed |
| [pan-pan-lost-among-alarms](pan-pan-lost-among-alarms.md) | A PAN-PAN is row 201, with no sound or button of its own | fixed |
| [pan-pan-moves-a-mayday](pan-pan-moves-a-mayday.md) | Two calls that officers enter half a mile apart become one, and the first position is lost | fixed |
| [pause-steps-the-clusters-time-back](pause-steps-the-clusters-time-back.md) | When paused nodes woke, the cluster's time could jump back by the length of the pause | fixed |
| [paused-node-cancels-newer-call](paused-node-cancels-newer-call.md) | A node that wakes from a pause dates a waiting cancellation as new, and ends a later alarm | fixed |
| [person-overboard-sails-with-the-ferry](person-overboard-sails-with-the-ferry.md) | A person overboard sails on with the ferry whose MMSI the officer gave | fixed |
| [placed-call-marks-far-namesake](placed-call-marks-far-namesake.md) | A call with a position puts a far namesake in distress | fixed |
| [placed-call-not-listed](placed-call-not-listed.md) | A call is answered `placed`, but no list has its alert for 2 s | fixed |
| [placed-cancellation-fits-silent-namesake](placed-cancellation-fits-silent-namesake.md) | Beside a silent shard, a cancellation whose position fitted two ships ended a real alarm | fixed |
| [placed-cancellation-misses-its-call](placed-cancellation-misses-its-call.md) | An alarm can stay if its cancellation has a position and finds no track | fixed |
| [playback-has-no-rings](playback-has-no-rings.md) | Playback and an incident's player show nothing for a call with no track | fixed |
| [question-read-as-distress](question-read-as-distress.md) | A question or advice about distress raised an alarm for its sender | fixed |
| [quiet-dsc-radio-loses-alert](quiet-dsc-radio-loses-alert.md) | A listening feed hangs up on a source that is quiet for 5 minutes, and loses its next alert | fixed |
| [radar-casualty-doubled-after-outage](radar-casualty-doubled-after-outage.md) | After a short outage, the alarm of a lone casualty that only radar sees stayed on her old track, while she went on as a calm one | fixed |
| [radar-gap-leaves-mayday-behind](radar-gap-leaves-mayday-behind.md) | After a gap in her radar's reports, a nameless casualty sailed on with a new track and no alarm | fixed |
| [radar-squawk-lost-on-adsb-track](radar-squawk-lost-on-adsb-track.md) | A distant radar's 7700 is never shown on an aircraft that also sends ADS-B | fixed |
| [rafted-maydays-leave-with-one-boat](rafted-maydays-leave-with-one-boat.md) | Two casualties that lay alongside and parted left both alarms on one of them | fixed |
| [recovered-call-too-young](recovered-call-too-young.md) | After a feed's restart, a cancelled call in its spool can be raised again with a doubt | fixed |
| [rejected-alert-blocks-webhook](rejected-alert-blocks-webhook.md) | One post that a webhook always rejected held up all the alerts behind it | fixed |
| [rejected-alert-stops-recall](rejected-alert-stops-recall.md) | An alert that a webhook always rejects keeps the archived ones from it | fixed |
| [rejected-distress-starves-at-webhook](rejected-distress-starves-at-webhook.md) | After a webhook rejects one post, its distress is not posted again while other alerts keep changing | fixed |
| [rejected-distress-still-starves](rejected-distress-still-starves.md) | Distress that has twice shared a rejected post never reaches a webhook while other alerts keep being rejected | fixed |
| [relay-raises-second-alarm-after-takeover](relay-raises-second-alarm-after-takeover.md) | After a takeover or a change of shard, a late relay can raise a second alarm astern of a casualty that has turned | fixed |
| [relay-raises-second-alarm](relay-raises-second-alarm.md) | A relay that repeats a casualty's old fixes raises a second alarm in its wake | fixed |
| [repeat-with-old-place-outlasts-cancellation](repeat-with-old-place-outlasts-cancellation.md) | If a ship's call with a sharp but wrong position comes both as a call and as a report, her cancellation ends only one of its two alerts | **open** |
| [repeated-note-dropped](repeated-note-dropped.md) | An officer's note gets 200 and is dropped if that officer has used its words before | fixed |
| [report-does-not-cancel-listed-call](report-does-not-cancel-listed-call.md) | A `distress_cancelled` report does not end a call that is listed without a position | fixed |
| [rescue-boat-takes-alarm](rescue-boat-takes-alarm.md) | A boat that stood by a casualty at rest, and went to the wreck as she sank, took the alarm away | fixed |
| [resend-keeps-alert-fresh](resend-keeps-alert-fresh.md) | Resends of one call keep its alert from going stale | fixed |
| [resent-fast-cancellation-ends-new-call](resent-fast-cancellation-ends-new-call.md) | A fast sensor's resent cancellation ends a later call from another place | fixed |
| [resent-mayday-raises-two-alerts](resent-mayday-raises-two-alerts.md) | A call by position that is resent while the nodes restart raises two alerts | fixed |
| [restarted-cot-misses-cancellation](restarted-cot-misses-cancellation.md) | If distress ends while `cot` is down, the 911 alert is never cancelled | fixed |
| [restore-makes-distress-stale-and-double](restore-makes-distress-stale-and-double.md) | A recovery of over 15 minutes makes distress stale, and gives the casualty a second alert | fixed |
| [restore-merges-two-casualties](restore-merges-two-casualties.md) | After a restore, one casualty's alert is merged into a far namesake's | fixed |
| [restored-distress-moves-to-namesake](restored-distress-moves-to-namesake.md) | After a restore, a casualty's emergency moves to a calm namesake far away | fixed |
| [rounded-relay-raises-second-alarm](rounded-relay-raises-second-alarm.md) | A late relay that rounds the position of a casualty under way can raise a second alarm | fixed |
| [safety-text-misjudged-since-fix](safety-text-misjudged-since-fix.md) | The first new rules for safety texts dropped some calls, and took some cancellations and drills for calls | fixed |
| [safety-texts-misjudged](safety-texts-misjudged.md) | A plea with no words raises nothing | fixed |
| [saved-distress-never-shown](saved-distress-never-shown.md) | A saved distress report raises no alarm if it is late, or comes from a second receiver | fixed |
| [saved-distress-waits-for-dead-neighbour](saved-distress-waits-for-dead-neighbour.md) | A saved report of distress at a shard's edge raised no alert while the neighbour was down | fixed |
| [second-casualty-taken-for-relay](second-casualty-taken-for-relay.md) | A second casualty with the same identity, heard by another receiver, gets no track and no alarm | fixed |
| [second-close-not-told-to-other-shards](second-close-not-told-to-other-shards.md) | If two closed calls of one craft have the same time, a repeat of the second can raise it again | fixed |
| [sensor-cancels-an-officers-mayday](sensor-cancels-an-officers-mayday.md) | A sensor's nameless cancellation ends an officer's MAYDAY nearby | fixed |
| [shelved-text-hides-new-trouble](shelved-text-hides-new-trouble.md) | A text of new trouble sounds nothing if its ship's earlier text is shelved | fixed |
| [ship-between-merges-two-rafts](ship-between-merges-two-rafts.md) | Two MAYDAYs 5 km apart become one when their ship is heard between them | fixed |
| [short-split-hull-sounds-twice](short-split-hull-sounds-twice.md) | A small casualty under way whose echo splits often raises a false second alert | **open** |
| [short-text-after-sos-raises-distress](short-text-after-sos-raises-distress.md) | A safety text about equipment raised distress, as in "SOS LIGHT FOR SALE" | fixed |
| [silence-covers-new-words](silence-covers-new-words.md) | Silence covers an alert that sounds again, and a merged alert's log says that it was closed | fixed |
| [silent-casualty-missing-from-playback-after-vouch](silent-casualty-missing-from-playback-after-vouch.md) | After a harmless vouch, a silent casualty or a ship at anchor is missing from playback | fixed |
| [silent-distress-leaves-playback-api](silent-distress-leaves-playback-api.md) | Playback lacked a ship in distress that had been silent for over 10 minutes | fixed |
| [silent-shard-lets-namesake-cancel](silent-shard-lets-namesake-cancel.md) | While a shard was silent, or just after a node's pause, a namesake's cancellation ended a real alarm | fixed |
| [six-console-windows-raise-no-alarm](six-console-windows-raise-no-alarm.md) | With the console open in six windows, none raises the distress bar, and all say LIVE | fixed |
| [slow-boot-hides-distress-from-webhook](slow-boot-hides-distress-from-webhook.md) | Distress that is raised under a slow clock never reaches a webhook that was down until the next restart | fixed |
| [slow-call-after-lone-cancellation-is-inactive](slow-call-after-lone-cancellation-is-inactive.md) | A slow clock's new call leaves only an inactive alert, if it follows a cancellation whose own call never came | **open** |
| [slow-clock-call-raises-nothing](slow-clock-call-raises-nothing.md) | A new call from a slow clock raises nothing if its stated age comes from that clock | fixed |
| [slow-feed-call-answered-over](slow-feed-call-answered-over.md) | A new call from a feed with a slow clock is taken for one that was cancelled, and never shown | fixed |
| [slow-feed-cannot-cancel](slow-feed-cannot-cancel.md) | An alarm can stay after a feed with a slow clock has passed on its cancellation | fixed |
| [slow-feed-loses-call-after-restart](slow-feed-loses-call-after-restart.md) | A feed with a slow clock that restarts in an outage loses a ship's second MAYDAY | fixed |
| [slow-feed-placed-call-hidden](slow-feed-placed-call-hidden.md) | A new call with a position raises no alarm if its feed's slow clock dates it before the ship's last cancellation | fixed |
| [slow-source-call-hidden](slow-source-call-hidden.md) | If a source states its own times and its clock is slow, its new call can be taken for a cancelled one, and its cancellation can miss | fixed |
| [sos-before-a-name-is-a-call](sos-before-a-name-is-a-call.md) | A safety text of SOS and up to three words raises distress even if it is no call, as in "SOS MARINE SUPPLIES" | unavoidable |
| [sos-with-is-no-longer-distress](sos-with-is-no-longer-distress.md) | "SOS HULL IS BREACHED" raises only a warning | fixed |
| [split-echo-leaves-alarm-behind](split-echo-leaves-alarm-behind.md) | If the echo of a ship in distress splits for a minute while its transponder is silent, the ship can sail on and leave its alarm behind | fixed |
| [squawk-lands-on-neighbouring-address](squawk-lands-on-neighbouring-address.md) | One wrong bit gave an emergency squawk to another aircraft | fixed |
| [stalled-link-leaves-false-alarm](stalled-link-leaves-false-alarm.md) | A stalled link leaves or revives the alarm of a ship that has cancelled | fixed |
| [stalled-nameless-call-sounds-twice](stalled-nameless-call-sounds-twice.md) | A nameless report of distress on a named ship has two alerts, if her shard had just gone down | fixed |
| [table-drops-emergency-flag](table-drops-emergency-flag.md) | An emergency in a table was dropped with no note | fixed |
| [table-gives-observers-place](table-gives-observers-place.md) | Of two columns for one value, a table's wrong one was read with no note | fixed |
| [tak-alarm-cancelled-by-node-restart](tak-alarm-cancelled-by-node-restart.md) | Stopping a node made `cot` cancel the 911 alert of a casualty that was out of its box | fixed |
| [tak-misses-cancellation](tak-misses-cancellation.md) | If distress ends while `cot` reconnects to TAK, the 911 alert is never cancelled | fixed |
| [takeover-puts-call-on-wrong-ship](takeover-puts-call-on-wrong-ship.md) | While a shard changes its worker, a call goes only to a namesake on another | fixed |
| [takeover-refuses-calls-with-429](takeover-refuses-calls-with-429.md) | During a takeover a healthy node refuses calls with 429, after which a sender need not repeat them | fixed |
| [text-does-not-settle-distress](text-does-not-settle-distress.md) | A safety text may raise an emergency though it is no call, or only a warning though it is one | unavoidable |
| [text-ends-stale-distress](text-ends-stale-distress.md) | A casualty's safety text ends its acknowledged, stale emergency | fixed |
| [typed-minutes-read-as-degrees](typed-minutes-read-as-degrees.md) | A typed position with a mark of minutes was read as decimal degrees | fixed |
| [udp-receivers-mix-parts](udp-receivers-mix-parts.md) | Two AIS receivers on one UDP port have the parts of their messages mixed, and a MAYDAY can be lost | fixed |
| [undone-identify-loses-a-casualty](undone-identify-loses-a-casualty.md) | Taking back an `identify` of one casualty as another leaves one of them with no alert | fixed |
| [undone-merge-keeps-pan-pan](undone-merge-keeps-pan-pan.md) | A merge that is undone leaves one boat's PAN-PAN on the other boat | fixed |
| [undone-merge-leaves-fire-on-wrong-ship](undone-merge-leaves-fire-on-wrong-ship.md) | After a merge is undone, one ship's text of fire stays on the other | fixed |
| [unplaced-call-hidden-by-placed-one](unplaced-call-hidden-by-placed-one.md) | A call with no position never reached a namesake that was found late, if its alert also had a call with one | fixed |
| [unplaced-call-leaves-its-ship](unplaced-call-leaves-its-ship.md) | After a silent shard, the alert of a call with no position was moved to a namesake | fixed |
| [unplaced-call-vanishes](unplaced-call-vanishes.md) | A call with no position that nobody acknowledged vanished after 15 minutes, and left no record | fixed |
| [unplaced-cancellation-ends-namesakes](unplaced-cancellation-ends-namesakes.md) | A cancellation without a position ends the alarm of every ship with its identity | fixed |
| [upgrade-leaves-casualties-without-alerts](upgrade-leaves-casualties-without-alerts.md) | The upgrade from 0.9.0 drops a shard's casualties beyond 1,000, and no alert counts them | fixed |
| [webhook-distress-waits-behind-storm](webhook-distress-waits-behind-storm.md) | A webhook got new distress only after a whole backlog of cautions | fixed |
| [webhook-not-handed-on-without-controller](webhook-not-handed-on-without-controller.md) | Without the controller, no node took over a webhook that its sender could not reach | fixed |
| [webhook-only-from-first-node](webhook-only-from-first-node.md) | If only the first node cannot reach a webhook, nothing reaches it | fixed |
| [webhooks-late-without-controller](webhooks-late-without-controller.md) | Without the controller, distress reached a webhook up to 7 s late | fixed |
| [woken-node-cancels-new-call](woken-node-cancels-new-call.md) | A node that wakes from a pause applies an old cancellation as new, and ends a real alarm | fixed |
| [wrong-identify-loses-call-for-good](wrong-identify-loses-call-for-good.md) | A wrong `identify` lost a call by one cancellation, one close or a late arrival, even after it was taken back | fixed |
| [zone-emergencies-hide-distress](zone-emergencies-hide-distress.md) | A zone's emergencies hide a real distress call | fixed |

## Tokens, keys and greedy clients

| bug | what went wrong | state |
| --- | --- | --- |
| [blocked-person-stays](blocked-person-stays.md) | A person whom the provider blocks with `interaction_required` stays signed in | fixed |
| [colliding-sensor-names](colliding-sensor-names.md) | Sensor names with one hash code stalled the cluster for other senders, also after they had stopped | fixed |
| [commands-need-the-archives-keys](commands-need-the-archives-keys.md) | Once the cluster's folder named an archive in S3, no command with `--data` worked without the bucket's keys | fixed |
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
| [deleted-webhook-goes-on](deleted-webhook-goes-on.md) | A deleted webhook was still sent its whole backlog | fixed |
| [entra-refuses-prompt](entra-refuses-prompt.md) | Nobody can sign in through a provider that takes only one `prompt` | fixed |
| [expired-certificate-goes-unnoticed](expired-certificate-goes-unnoticed.md) | A node serves an expired certificate, and calls itself ready | fixed |
| [expired-intermediate-goes-unnoticed](expired-intermediate-goes-unnoticed.md) | A node swapped a working certificate for a chain whose intermediate had expired | fixed |
| [export-missing-from-audit](export-missing-from-audit.md) | An export is missing from the audit log, or shown as refused, after a like request | fixed |
| [failed-key-fetch-ends-sessions](failed-key-fetch-ends-sessions.md) | One failed fetch of the provider's keys signs everyone out, if refresh tokens rotate | fixed |
| [failed-sign-out-looks-done](failed-sign-out-looks-done.md) | A sign-out that did not reach the cluster looks done, and the session lives on | fixed |
| [feed-listens-to-anyone](feed-listens-to-anyone.md) | A feed's listening sockets took distress and cancellations from anyone who could reach them | fixed |
| [feed-trusts-private-networks](feed-trusts-private-networks.md) | By default, anyone on a private network can invent a ship or cancel distress through a feed's port | **open** |
| [full-audit-room-refuses-acknowledgement](full-audit-room-refuses-acknowledgement.md) | An officer whose deeds had filled their room in the audit log could not acknowledge an alarm or sign in | fixed |
| [full-registry-refuses-revocation](full-registry-refuses-revocation.md) | Tables within their own limits filled the registry, and then no token could be revoked | fixed |
| [groups-unchecked-without-id-token](groups-unchecked-without-id-token.md) | Groups are never checked again if the provider refreshes without an ID token | fixed |
| [handshakes-take-unbounded-cpu](handshakes-take-unbounded-cpu.md) | TLS handshakes from a client with no token can take any amount of CPU | fixed |
| [held-heartbeats-outlast-a-revocation](held-heartbeats-outlast-a-revocation.md) | A node whose peers' heartbeats arrived seconds late, while nothing that it sent got through, could honour a token just after its revocation was confirmed | fixed |
| [large-change-has-no-body](large-change-has-no-body.md) | The audit log does not say what a change of over 64 KiB changed | fixed |
| [lost-admin-token-returns-on-added-node](lost-admin-token-returns-on-added-node.md) | A replaced admin token worked again on the next node that was added | fixed |
| [lost-refresh-ends-session](lost-refresh-ends-session.md) | A person is signed out if the answer to a refresh is lost, and refresh tokens rotate | **open** |
| [new-group-list-ends-sessions](new-group-list-ends-sessions.md) | Giving a role to another group signs out those who are in both | fixed |
| [node-fault-ends-sessions](node-fault-ends-sessions.md) | Stopping or pausing the first node signs out officers on others, if refresh tokens rotate | fixed |
| [old-folder-ca-shuts-out-live-node](old-folder-ca-shuts-out-live-node.md) | `remove` in an old copy of the cluster's folder wrote a `ca.pem` that shut out a healthy member | fixed |
| [old-folder-ca-trusts-removed-node](old-folder-ca-trusts-removed-node.md) | `remove` in an old copy of the cluster's folder wrote a `ca.pem` that trusted a removed node's key again | fixed |
| [one-node-without-provider](one-node-without-provider.md) | If the first node alone cannot reach the provider, disabled people stay signed in | fixed |
| [other-nodes-tab-stays-signed-in](other-nodes-tab-stays-signed-in.md) | Signing out leaves a tab signed in if it has another node's page | fixed |
| [other-tabs-stay-signed-in](other-tabs-stay-signed-in.md) | Signing out leaves the person's other tabs signed in, and no page says whose name it acts under | fixed |
| [passages-make-a-deed-a-page](passages-make-a-deed-a-page.md) | Each page of a search for passages is a deed of its own | fixed |
| [past-alerts-leave-no-audit-entry](past-alerts-leave-no-audit-entry.md) | Reading the alerts of a past period left no entry in the audit log | fixed |
| [path-in-url-is-dropped](path-in-url-is-dropped.md) | The path of a cluster's address was dropped, so the token went to another application | fixed |
| [power-cut-forgets-confirmed-revocation](power-cut-forgets-confirmed-revocation.md) | After a power cut just after a confirmed revocation, nodes took the token for status, and for a vouch | fixed |
| [remove-fails-through-the-removed-node](remove-fails-through-the-removed-node.md) | `remove` exited with 1, and left `ca.pem` as it was, if `--url` named only the node to remove | fixed |
| [reset-logs-internal-error](reset-logs-internal-error.md) | A client that reset its connection was logged as an internal error, with a stack trace | fixed |
| [revocation-confirmed-before-paused-node-notices](revocation-confirmed-before-paused-node-notices.md) | A node that is paused for just under 1.5 s as it is cut off can honour a token for a moment after its revocation is confirmed | fixed |
| [revocation-lost-by-vouch](revocation-lost-by-vouch.md) | After a vouch for old disks, a revoked token would have worked again even though a node had kept the revocation | fixed |
| [revocation-on-no-disk](revocation-on-no-disk.md) | If every disk is put back to before a revocation, the token works again | unavoidable |
| [revocation-waits-behind-a-lost-fetch](revocation-waits-behind-a-lost-fetch.md) | A node honours a confirmed revocation's token while it waits for a peer that has been cut off | fixed |
| [revoke-by-secret-logs-live-token](revoke-by-secret-logs-live-token.md) | A token that is given in place of its id is written into the audit log | fixed |
| [revoked-token-after-crash](revoked-token-after-crash.md) | A revoked token worked again after all nodes had crashed, and could issue itself a successor | fixed |
| [revoked-token-finishes-post](revoked-token-finishes-post.md) | A revoked token saved reports for up to 30 s, on posts that it had begun | fixed |
| [revoked-token-saves-reports](revoked-token-saves-reports.md) | A revoked token could raise an emergency through a connection that it had opened before | fixed |
| [revoked-token-served-from-queue](revoked-token-served-from-queue.md) | A revoked token's waiting requests still read tracks and write zones | fixed |
| [secret-in-audit-log](secret-in-audit-log.md) | A secret under a misspelt key, or in a query, goes into the audit log | fixed |
| [sector-held-without-right](sector-held-without-right.md) | An officer who has signed out, is disabled or has lost a sector's group still holds the sector | fixed |
| [sign-in-flood-delays-its-own-address](sign-in-flood-delays-its-own-address.md) | A client with no token and over a thousand connections can keep those who share its address from signing in | **open** |
| [sign-in-returns-to-dead-node](sign-in-returns-to-dead-node.md) | After the page's own node has died, signing in returns to that node and fails | fixed |
| [sign-out-ends-other-sessions](sign-out-ends-other-sessions.md) | With Keycloak, signing out also ends the person's other sessions | fixed |
| [sign-out-leaves-other-tabs](sign-out-leaves-other-tabs.md) | A sign-out can leave a tab at another host name signed in | **open** |
| [sign-out-unconfirmed-in-a-split](sign-out-unconfirmed-in-a-split.md) | In a split, a sign-out on the controller's smaller side was answered with 200 while the larger side served the session | fixed |
| [slow-provider-ends-sessions](slow-provider-ends-sessions.md) | A provider that is slow for a moment signs everyone out, if its refresh tokens rotate | fixed |
| [small-faults-of-input](small-faults-of-input.md) | Names that were not UTF-8 were saved altered, and some odd requests got 500 or an empty error | fixed |
| [stale-node-brings-removed-one-back](stale-node-brings-removed-one-back.md) | A cut-off node that serves in a minority can put a removed node back on a sender's list | fixed |
| [stalled-downloads-hang-node](stalled-downloads-hang-node.md) | Clients with no token could hang or end a node by not reading the console's script | fixed |
| [stalled-uploads-shut-out-others](stalled-uploads-shut-out-others.md) | One sender's stalled uploads made an idle node refuse every other sender | fixed |
| [stock-java-trusts-removed-node](stock-java-trusts-removed-node.md) | A Java program with the JDK's own trust manager accepts a removed node's key under the new `ca.pem` | **open** |
| [stop-of-all-nodes-ends-sessions](stop-of-all-nodes-ends-sessions.md) | An orderly stop of all nodes signed people out, if refresh tokens rotate | fixed |
| [stranger-blocks-sign-in-behind-proxy](stranger-blocks-sign-in-behind-proxy.md) | Behind a proxy, one client with no token kept people from signing in | fixed |
| [strangers-block-sign-in](strangers-block-sign-in.md) | A client without a token keeps people from signing in | fixed |
| [tab-of-dead-node-stays-signed-in](tab-of-dead-node-stays-signed-in.md) | A tab stays signed in after a sign-out if its node was dead, or if it was closed or came from a token's link | fixed |
| [tiny-chunks-exhaust-heap](tiny-chunks-exhaust-heap.md) | An upload in tiny chunks took a hundred times the memory that was counted for it | fixed |
| [token-expiry-by-one-clock](token-expiry-by-one-clock.md) | One wrong clock of three kept expired tokens alive, and spoilt new ones | fixed |
| [token-restore-revives-forgotten-revocation](token-restore-revives-forgotten-revocation.md) | `token restore` brought back a token that the same cluster had revoked under 0.6.0 | fixed |
| [token-restore-revives-unnamed-tokens](token-restore-revives-unnamed-tokens.md) | `token restore` let in every token that had been revoked since the backup, unless the operator remembered it | fixed |
| [unknown-key-issues-unlimited-token](unknown-key-issues-unlimited-token.md) | A request for a token with a key that it did not know, such as `bbox`, got an unlimited token | fixed |
| [unmarked-sign-out-undone-by-vouch](unmarked-sign-out-undone-by-vouch.md) | A vouch for old disks can revive an ended session that has no mark, until its next review | fixed |
| [vouch-revives-tokens](vouch-revives-tokens.md) | A vouch for old disks can revive revoked tokens and ended sessions | fixed |
| [wider-playback-leaves-no-deed](wider-playback-leaves-no-deed.md) | After a playback whose `from` is in RFC 3339, an earlier period is read with no deed | fixed |
| [wrong-secret-passes-unnoticed](wrong-secret-passes-unnoticed.md) | A wrong client secret passes unnoticed, while disabled people stay signed in | fixed |

## Stalls

| bug | what went wrong | state |
| --- | --- | --- |
| [archive-outage-stops-ingest](archive-outage-stops-ingest.md) | On a disk that other files half filled, a long outage of the archive stopped ingest | fixed |
| [audited-request-waits-for-frozen-node](audited-request-waits-for-frozen-node.md) | While a node was frozen, every change and export began 0.3 s late | fixed |
| [b3-timely-report-refused-as-future](b3-timely-report-refused-as-future.md) | With two nodes up and one wrong clock, a timely report could be refused as `future` | fixed |
| [b4-no-answer-beside-blocked-link](b4-no-answer-beside-blocked-link.md) | Rarely, a report gets no definite answer within 3 s while one node's links are blocked | fixed |
| [backlog-refused-after-outage](backlog-refused-after-outage.md) | After an outage, the Java client gave up most of what it had held, and live reports behind it | fixed |
| [c1-log-waits-for-node-it-has-left](c1-log-waits-for-node-it-has-left.md) | After a disk is lost during a move, a log can wait for a node that it has left | fixed |
| [c2-dead-shard-holds-back-streams](c2-dead-shard-holds-back-streams.md) | A shard that loses its majority just after a handoff can hold back other shards in a stream that is already open | fixed |
| [c2-new-stream-refused-beside-dead-shard](c2-new-stream-refused-beside-dead-shard.md) | A new update stream gets 503 while any one shard has no majority | fixed |
| [c3-native-memory-may-grow](c3-native-memory-may-grow.md) | A node's native memory rose in a soak of 48 minutes, and was not known to level off | fixed |
| [c5-fault-suite-not-clean](c5-fault-suite-not-clean.md) | Many cases of `harbor-watch faults` refuse more timely reports than they allow when it has only seven cores, and some show an object live twice | **open** |
| [c6-untraced-collapses](c6-untraced-collapses.md) | Two failures of 0.5.0: a collapse at 2.7 million reports a second, and tracks that seemed to circle between shards | fixed |
| [c7-slow-after-power-cut](c7-slow-after-power-cut.md) | After a power cut of all nodes, service takes about 8 s to return, and longer on few cores | **open** |
| [catch-up-sends-entries-twice](catch-up-sends-entries-twice.md) | Over a slow link, a replica's catching up can take twice as long as it should | fixed |
| [checkpoints-fail-after-quota-clears](checkpoints-fail-after-quota-clears.md) | After a passing quota error, the controller's checkpoints kept failing | fixed |
| [cold-port-takes-senders-back](cold-port-takes-senders-back.md) | A restarted node opened its port cold, and the senders that came back timed out | fixed |
| [controller-frozen-after-vouch](controller-frozen-after-vouch.md) | After a vouch for old disks, no token could be issued or revoked once the third node returned | fixed |
| [controller-stalls-on-slow-links](controller-stalls-on-slow-links.md) | On slow links, one restart left the controller stalled | fixed |
| [corrections-refused-beside-dead-shard](corrections-refused-beside-dead-shard.md) | One shard without a majority stopped the corrections of all other shards | fixed |
| [damaged-name-repeats-stop-node](damaged-name-repeats-stop-node.md) | One flipped bit in `name-repeats/` kept a node from starting | fixed |
| [damaged-store-blocks-shard-after-power-cut](damaged-store-blocks-shard-after-power-cut.md) | After a power cut, one wrong bit in one store stopped a shard on all three nodes | fixed |
| [default-heap-cannot-take-over](default-heap-cannot-take-over.md) | A takeover of large workers can run the next node out of memory | fixed |
| [drain-beside-lost-site-crowds-another](drain-beside-lost-site-crowds-another.md) | A node that is drained while its site is down sends its copies to another site, whose loss can then stop a shard | fixed |
| [drain-hangs-on-unfit-follower](drain-hangs-on-unfit-follower.md) | A drain never ends if the leader's first follower has a nearly full disk | fixed |
| [empty-node-never-rebuilds-on-slow-links](empty-node-never-rebuilds-on-slow-links.md) | On slow links, a node with a new disk never rebuilt | fixed |
| [ending-noted-alerts-stops-shard](ending-noted-alerts-stops-shard.md) | Deleting a zone whose alerts have notes hangs the shard, and a restart then crashes every node in a loop | fixed |
| [false-beacons-exhaust-every-heap](false-beacons-exhaust-every-heap.md) | Invented beacons pass the limit of tracks without bound, until every node runs out of memory | fixed |
| [first-worker-back-stalls-under-light-load](first-worker-back-stalls-under-light-load.md) | A node that returns to a lightly loaded cluster stops saves for over a second as it takes its first worker back | fixed |
| [founding-stalls-if-node-1-is-wiped](founding-stalls-if-node-1-is-wiped.md) | A new cluster never started if node 1 lost its data folder in the first second | fixed |
| [full-disk-alert-says-vouch](full-disk-alert-says-vouch.md) | A nearly full disk raises an alert that calls the disk stale and offers a vouch | fixed |
| [full-disk-leaves-abandoned-files](full-disk-leaves-abandoned-files.md) | Each time that the disk of a lone node fills completely, it leaves another `abandoned/` folder | fixed |
| [full-newcomer-blocks-repair](full-newcomer-blocks-repair.md) | One node with a full disk stops the rebuilding of a dead node's copies | fixed |
| [full-queue-stops-a-links-budget](full-queue-stops-a-links-budget.md) | A full queue could drop the answer to a mark, which stopped forwarded reports and replies to that peer | fixed |
| [full-quota-stops-node](full-quota-stops-node.md) | A user's disk quota that runs out stops the node, where a full disk only makes it refuse observations | fixed |
| [full-worker-slow-to-take-over](full-worker-slow-to-take-over.md) | On a busy machine, a worker near its limit of tracks could take over 3 s to replace | fixed |
| [g4-slow-takeover-after-false-alarms](g4-slow-takeover-after-false-alarms.md) | For a minute after false alarms, a frozen worker is replaced after up to 4 s and not half a second | fixed |
| [h2-power-cut-needs-a-vouch](h2-power-cut-needs-a-vouch.md) | After a power cut of all nodes that one machine does not survive, its logs wait until the operator vouches for the others | **open** |
| [h4-shard-needs-its-own-majority](h4-shard-needs-its-own-majority.md) | In a cluster of over five nodes, a shard stops if most of its own five copies are down, though most nodes are up | **open** |
| [handoff-of-heavy-alerts-has-no-bound](handoff-of-heavy-alerts-has-no-bound.md) | Tracks that have over 32 MiB of alerts and notes between them cannot change shard in one step | fixed |
| [late-backlog-adopts-wrong-clocks](late-backlog-adopts-wrong-clocks.md) | One late backlog made a cluster adopt the wrong clocks that it had been riding out | fixed |
| [leader-resigns-during-catch-up](leader-resigns-during-catch-up.md) | With one node dead and another catching up over a slow link, the leader resigns again and again | fixed |
| [leader-that-cannot-append](leader-that-cannot-append.md) | A node that loses only its large packets takes a shard, and holds it stopped | fixed |
| [lost-shard-after-many-handoffs-holds-back-streams](lost-shard-after-many-handoffs-holds-back-streams.md) | A shard that is lost just after it gave away over 200 tracks still holds back other shards in an open stream | fixed |
| [many-zones-crash-every-node](many-zones-crash-every-node.md) | With half the promised zones, one restart made every node crash again and again | fixed |
| [names-jam-controller](names-jam-controller.md) | With a coast's worth of names, the feeds jammed the controller, and revoking a token failed | fixed |
| [new-log-stalls-with-two-of-three](new-log-stalls-with-two-of-three.md) | A new shard stalled with two of three nodes up, if one was paused as it began | fixed |
| [new-shard-never-starts](new-shard-never-starts.md) | If a node fails while another is added, a new shard never starts and every read gets 503 | fixed |
| [new-shard-waits-for-dead-node](new-shard-waits-for-dead-node.md) | If one node died and another restarted as shards were added, a shard never started, and reads got 503 | fixed |
| [nginx-keeps-using-cut-off-node](nginx-keeps-using-cut-off-node.md) | Behind the example for nginx, a third or more of calls get 503 while one node is cut off | fixed |
| [no-picture-without-controller](no-picture-without-controller.md) | While most of the controller's replicas are down, no node serves reports, distress or the picture, though most nodes may be up | fixed |
| [node-falters-at-its-limit-of-tracks](node-falters-at-its-limit-of-tracks.md) | A small node at its limit of tracks pauses for up to a second, and has run out of memory | **open** |
| [one-list-read-kills-node](one-list-read-kills-node.md) | One read of the watch lists ends a node, for lack of memory | fixed |
| [one-shape-stops-all-reads](one-shape-stops-all-reads.md) | One request with a spiky shape stops everyone's reads on a node | fixed |
| [one-update-under-very-many-rules](one-update-under-very-many-rules.md) | Many thousands of rules over one place can stall its shard, or fill its heap | fixed |
| [orders-need-the-controller](orders-need-the-controller.md) | Without the controller, nobody can sign in, change a zone or write a note | **open** |
| [pair-rules-stop-shard](pair-rules-stop-shard.md) | Twelve `meet` zones over a harbor hang its shard, and a restart then crashes every node in a loop | fixed |
| [pause-as-checkpoints-come-together](pause-as-checkpoints-come-together.md) | Every thirty seconds, all of a busy cluster's checkpoints come together and hold up its commits | fixed |
| [platform-assumptions](platform-assumptions.md) | A node assumed a large machine, an English locale, a `/tmp` that allows programs, a trustworthy `/dev/shm` and no suspension | fixed |
| [precompile-overfills-port-machine](precompile-overfills-port-machine.md) | `precompile` needed more than a port's machine's 4 GiB, and could get the node beside it killed | fixed |
| [readers-stall-as-a-node-returns](readers-stall-as-a-node-returns.md) | The readers that came back with a busy node drew their backlog from the leaders, and once everything stood still for 3 s | fixed |
| [ready-behind-mtu-hole](ready-behind-mtu-hole.md) | A node that could not receive large packets said that it was ready, and answered every post with 503 | fixed |
| [ready-with-full-disks](ready-with-full-disks.md) | /readyz says ready while full disks let nothing be saved | fixed |
| [remove-hangs-beside-second-dead-node](remove-hangs-beside-second-dead-node.md) | With two of six nodes dead, removing one of them waits for ever | fixed |
| [remove-hangs-in-four-with-one-dead](remove-hangs-in-four-with-one-dead.md) | With four nodes and one dead, `remove` or `drain` of another waits and does not say why | fixed |
| [remove-hangs-on-cut-off-node](remove-hangs-on-cut-off-node.md) | `remove` and `drain` waited for good, and called healthy nodes down, if the node that they asked was cut off | fixed |
| [restart-after-site-loss-stops-shards](restart-after-site-loss-stops-shards.md) | After a site was lost, a plain restart stopped half the shards, while `/readyz` said ready | fixed |
| [resting-shard-asked-of-frozen-node](resting-shard-asked-of-frozen-node.md) | After two nodes froze, a reader could wait a second longer for a shard that has no cells | fixed |
| [returning-node-starves-its-neighbour](returning-node-starves-its-neighbour.md) | A node's return had a healthy node on the same machine called slow, and all workers went to the third | fixed |
| [search-freezes-views](search-freezes-views.md) | Officers who typed in the search box put every view on their node seconds behind | fixed |
| [sensor-health-fails-in-mixed-cluster](sensor-health-fails-in-mixed-cluster.md) | While 0.10.0 ran beside a later release, sensors' health failed on every node | fixed |
| [service-drops-every-pod](service-drops-every-pod.md) | In Kubernetes, nearly full disks shut out every client, even calls of distress | fixed |
| [shared-disk-stall-is-late](shared-disk-stall-is-late.md) | When all disks stand still for over 4 s, reports that waited are saved and published late | **open** |
| [site-loss-between-two-promotions](site-loss-between-two-promotions.md) | A site that is lost just as a moving shard has four voters, two of them there, stops that shard until it returns | fixed |
| [site-loss-while-growing-stops-shard](site-loss-while-growing-stops-shard.md) | While a cluster grows from three copies to five, losing one site can stop a shard | fixed |
| [slow-checkpoint-never-copied](slow-checkpoint-never-copied.md) | A checkpoint that is slow to make may never be copied, and a follower with no room makes its peers hold many | fixed |
| [slow-snapshot-never-fills-an-area](slow-snapshot-never-fills-an-area.md) | A snapshot that took over 1.5 s to arrive was thrown away, so a new view could lack a shard for good | fixed |
| [small-disk-fills-for-good](small-disk-fills-for-good.md) | On a very small disk, a busy node fills it and never saves again | fixed |
| [snapshot-over-ten-seconds-never-loads](snapshot-over-ten-seconds-never-loads.md) | On a link so narrow that one shard's part of a view takes over 10 s to cross, the view never gets that shard | **open** |
| [starved-node-is-slow-to-give-up-workers](starved-node-is-slow-to-give-up-workers.md) | A node that other programs starve of CPU can keep its workers for over 5 s | **open** |
| [starved-node-keeps-its-workers](starved-node-keeps-its-workers.md) | A starved node keeps its workers if it is far away, and a healthy far node loses them | fixed |
| [stopping-node-halts-with-70](stopping-node-halts-with-70.md) | A node that was told to stop could halt with 70, if an officer had a view open | fixed |
| [stutter-hidden-by-prompt-answers](stutter-hidden-by-prompt-answers.md) | Work leaves a far node that stutters later than it should | fixed |
| [two-running-histories-stall-unexplained](two-running-histories-stall-unexplained.md) | If a vouched-away node wakes while another is down, logs stay leaderless, `status` gives no reason and a vouch does nothing | fixed |
| [unreadable-sector](unreadable-sector.md) | An unreadable sector keeps a replica from catching up or from starting, unseen | fixed |
| [upgrade-from-0-13-lacks-later-safety](upgrade-from-0-13-lacks-later-safety.md) | Until an upgrade from 0.13.0 is finalized, some faults stop service, or store a report twice | **open** |
| [views-stall-when-cells-move](views-stall-when-cells-move.md) | With over sixteen shards, each move of a cell stalls a node's screens | fixed |
| [votes-split-as-ranks-change](votes-split-as-ranks-change.md) | After several workers were lost at once, a split vote could double a takeover | fixed |
| [wide-collision-rule-stalls-harbor](wide-collision-rule-stalls-harbor.md) | One wide `collision` rule over a busy harbor stalls its reports, distress too, for over 4 s | fixed |
| [wide-view-freezes-open-views](wide-view-freezes-open-views.md) | One view of the whole coast froze its node's other screens, on links with twice the room that the load needed | fixed |
| [zones-fill-a-ports-heap](zones-fill-a-ports-heap.md) | Zones near their limit of ten million vertices can fill a small node's heap, and stop service | **open** |
| [zoomed-out-screens-freeze-views](zoomed-out-screens-freeze-views.md) | Screens that zoomed out got their picture late or never, and froze their node's other screens | fixed |

## The picture

| bug | what went wrong | state |
| --- | --- | --- |
| [a7-tracker-failure-ends-sound-tracks](a7-tracker-failure-ends-sound-tracks.md) | If a bug makes the tracker fail, sound tracks end and saved observations go to throw-away tracks | fixed |
| [accurate-radar-shifted-after-restart](accurate-radar-shifted-after-restart.md) | After a restart under overload, an accurate radar was turned by 6.6°, and a quarter of a harbor was shown twice | fixed |
| [aircraft-over-a-coast-seldom-live](aircraft-over-a-coast-seldom-live.md) | Nameless aircraft over a coast are live for only 93% of the time | **open** |
| [anchored-ship-doubted-when-echo-fades](anchored-ship-doubted-when-echo-fades.md) | A ship at anchor turned unconfirmed whenever its echo faded | fixed |
| [b1-wrong-ship-after-outage](b1-wrong-ship-after-outage.md) | After an outage, a track's id, name and trail carry on with a ship that is well off its course | fixed |
| [b10-name-passes-between-ships](b10-name-passes-between-ships.md) | After an outage, a named ship's track now and then took a close neighbour's plots | fixed |
| [b13-late-relay-shows-ship-again](b13-late-relay-shows-ship-again.md) | A relay that repeats old messages under new times could show a ship twice, if some of them were not heard directly | fixed |
| [b9-echo-plots-on-hidden-track](b9-echo-plots-on-hidden-track.md) | The plots of a long ship's echo are listed on a hidden track, so a read by the ship's track lacks them | fixed |
| [backlog-leads-named-ship-off](backlog-leads-named-ship-off.md) | After an outage of about a minute, the trails of some named ships ran up to 470 m off their own positions | fixed |
| [backlog-makes-false-flight-live](backlog-makes-false-flight-live.md) | A backlog's plots of several ships made a false fast track live | fixed |
| [bearing-joins-a-track-after-takeover](bearing-joins-a-track-after-takeover.md) | After a takeover, the track that lists a bearing or a late position took a boat's plots | fixed |
| [bearing-makes-track-at-antenna](bearing-makes-track-at-antenna.md) | A report that is only a bearing makes a live track at the antenna | fixed |
| [berthed-ferry-sails-on](berthed-ferry-sails-on.md) | A ferry that crosses and berths between two fixes is shown under way until the next | fixed |
| [boarded-ship-keeps-boats-name](boarded-ship-keeps-boats-name.md) | A nameless ship sails on under the name of the boat that boarded it | fixed |
| [boat-anchoring-near-yacht-vanishes](boat-anchoring-near-yacht-vanishes.md) | A nameless boat vanishes when it anchors near a yacht that sends AIS and gives no echo | fixed |
| [boat-merged-into-ship-that-states-no-error](boat-merged-into-ship-that-states-no-error.md) | A nameless boat was merged into a ship with no echo up to 400 m away, if her fixes stated no error | fixed |
| [boats-track-flies-off-with-drone](boats-track-flies-off-with-drone.md) | A boat's track passes to the echo of the drone that followed it, and stays live beside it | fixed |
| [broken-tracks-mislead-rules](broken-tracks-mislead-rules.md) | A track that breaks gives a second alert, or none | fixed |
| [car-with-no-track-draws-a-resting-ship](car-with-no-track-draws-a-resting-ship.md) | A ship at rest with no echo, within 30 m of a busy road, is still drawn along it in about one run of ten | **open** |
| [cars-draw-a-resting-ship-along](cars-draw-a-resting-ship-along.md) | Cars on a coast road drew a ship at rest, or a silent casualty, hundreds of metres along it | fixed |
| [cell-move-forgets-closed-areas](cell-move-forgets-closed-areas.md) | A ship's id could pass to a neighbour if its cell moved while overload had closed the area | fixed |
| [clutter-leads-cars-out-of-a-mask](clutter-leads-cars-out-of-a-mask.md) | Sea clutter beside a masked road brings its cars to the screen | fixed |
| [console-6-merge-into-quiet-track](console-6-merge-into-quiet-track.md) | A merge into a track that has gone quiet cannot be undone | fixed |
| [corrected-ship-shown-twice-after-reboot](corrected-ship-shown-twice-after-reboot.md) | After a restart of all nodes, a corrected ship that has crossed a shard's edge is shown a second time under its own MMSI | fixed |
| [correction-lost-in-a-crowd](correction-lost-in-a-crowd.md) | After an outage of over 30 s, an ended nameless boat was shown again if its last velocity was wrong, over 12 ships were near, or it turned into another shard beside one | fixed |
| [correction-lost-when-its-boat-cannot-be-traced](correction-lost-when-its-boat-cannot-be-traced.md) | After an outage of over 30 s, an ended nameless boat was shown again if it was off its old course and another ship was near | fixed |
| [craft-side-by-side-are-one-or-two](craft-side-by-side-are-one-or-two.md) | A craft with no echo hides a nameless one that it was never seen apart from, and a boat that is hoisted aboard can stay on the screen | **open** |
| [crowd-known-in-part-taken-for-a-knock](crowd-known-in-part-taken-for-a-knock.md) | A sound radar was taken for knocked if its plots of a crowd's named ships were missing, and those of their neighbours were not | fixed |
| [dark-boat-abeam-stays-unconfirmed](dark-boat-abeam-stays-unconfirmed.md) | Under radars that were known to be aligned, a nameless boat was unconfirmed while a ship with no echo kept station within ten of its plots' errors | fixed |
| [dark-ship-still-at-anchor](dark-ship-still-at-anchor.md) | A ship that switched off her transponder at anchor and sailed was still shown at anchor, with her old heading | fixed |
| [doubles-as-a-node-returns-in-overload](doubles-as-a-node-returns-in-overload.md) | When a killed node returns to an overloaded cluster, a few ships are counted as live twice for over 10 s | fixed |
| [doubles-just-after-all-nodes-restart](doubles-just-after-all-nodes-restart.md) | In an overload just after all nodes have restarted, a few craft are live twice for up to 19 s | **open** |
| [drone-hides-boat-that-launches-it](drone-hides-boat-that-launches-it.md) | A drone that rose from a nameless boat at rest took that boat's track, and so hid it | fixed |
| [drone-over-boat-takes-its-track](drone-over-boat-takes-its-track.md) | A drone that follows a nameless boat takes it off the screen, and then leaves its own name on it | fixed |
| [drone-twice-two-gateways](drone-twice-two-gateways.md) | A drone is shown twice when one gateway names it by its serial number and another by its radio's address | fixed |
| [drone-under-helicopter-merged](drone-under-helicopter-merged.md) | A drone that hovers 170 m below a helicopter is merged with it | fixed |
| [drone-with-two-heights-live-twice](drone-with-two-heights-live-twice.md) | A drone whose two transponders differ in height by over 100 m is live twice | fixed |
| [early-backlog-leads-named-ship-off](early-backlog-leads-named-ship-off.md) | After an outage of 30 to 40 s, a named ship's track could follow a neighbour's plots, and then jump back | fixed |
| [emptied-identity-hides-ships-own](emptied-identity-hides-ships-own.md) | Emptying a wrong Identify leaves a ship with no identity | fixed |
| [end-wears-off-early](end-wears-off-early.md) | A supervisor's end or merge wears off early, by as long as the ship had been silent | fixed |
| [ended-boat-returns-after-outage](ended-boat-returns-after-outage.md) | After an outage, an ended nameless boat that has turned is shown again while a shard nearby is down | **open** |
| [ended-echo-returns-after-gap](ended-echo-returns-after-gap.md) | An ended radar echo is back on the screen if the radar misses it for 20 s | fixed |
| [ended-ship-returns-while-its-owner-is-down](ended-ship-returns-while-its-owner-is-down.md) | A ship on a cell's edge that a supervisor has ended comes back as unconfirmed during a slow takeover | fixed |
| [ended-ships-return-when-cells-move](ended-ships-return-when-cells-move.md) | Ships that a supervisor had ended came back as unconfirmed tracks when cells moved | fixed |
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
| [faded-ship-merges-with-her-neighbour](faded-ship-merges-with-her-neighbour.md) | A ship with rough fixes is merged with the nameless boat beside her when her echo fades | fixed |
| [false-fixes-still-double-some-craft](false-fixes-still-double-some-craft.md) | A craft with false fixes is still live twice more often than one with true fixes | **open** |
| [false-flight-lives-on-ships-in-a-stall](false-flight-lives-on-ships-in-a-stall.md) | While scans are missing, a false flight goes live on two ships' plots in a row, and counts as a ship's double | fixed |
| [false-position-takes-the-name](false-position-takes-the-name.md) | A transponder whose position jumped took its ship's name to empty water | fixed |
| [far-namesake-stays-unconfirmed](far-namesake-stays-unconfirmed.md) | Two ships with one MMSI that reported at the same moments kept going unconfirmed, if they were on different shards | fixed |
| [far-namesakes-lack-conflict-flag](far-namesakes-lack-conflict-flag.md) | Namesakes that were far apart on two shards lacked `identity_conflict` | fixed |
| [fast-lossy-sensors-double-crowds](fast-lossy-sensors-double-crowds.md) | Sensors that suddenly scan thirty times as often, and lose most of their packets before the cluster, double ships in a crowd | **open** |
| [fewer-live-tracks-than-before](fewer-live-tracks-than-before.md) | In a storm about one object in a hundred is unconfirmed, where 0.5.0 had it live | **open** |
| [fixes-false-before-any-scan](fixes-false-before-any-scan.md) | A ship was shown twice if its fixes came only by a late relay when a radar first saw it | fixed |
| [fixes-spoofed-before-any-scan](fixes-spoofed-before-any-scan.md) | A ship is shown twice if its fixes were already far off when a radar first saw it | **open** |
| [flight-under-many-radars-unconfirmed](flight-under-many-radars-unconfirmed.md) | A nameless aircraft that many fast radars saw in turn stayed unconfirmed | fixed |
| [frozen-gps-doubles-ship-under-radar](frozen-gps-doubles-ship-under-radar.md) | A ship whose position had frozen was live there and at its echo | fixed |
| [g8-vanished-ship-lingers](g8-vanished-ship-lingers.md) | One ship in fifty that vanishes from a crowded anchorage stays on the screen, unconfirmed, for over 10 s | **open** |
| [ghosts-fill-the-worker](ghosts-fill-the-worker.md) | Neighbours' ghosts fill a worker, so new ships get no track when it owns a third of its 500,000 | fixed |
| [given-identity-is-not-flagged](given-identity-is-not-flagged.md) | A boat that a supervisor identifies as a ship far away bears her identity, and neither is flagged | **open** |
| [gps-recovers-leaves-double](gps-recovers-leaves-double.md) | When a frozen position thawed, the old track stayed live beside the new one | fixed |
| [harbor-refills-slowly-after-restart](harbor-refills-slowly-after-restart.md) | After all nodes restarted under overload, a dense harbor was slow to fill again, and a ship could be live twice | fixed |
| [harmless-vouch-changes-ids](harmless-vouch-changes-ids.md) | A vouch gives every moving track a new id, though the disks were current | fixed |
| [hull-split-in-every-scan](hull-split-in-every-scan.md) | A nameless hull under way that every scan splits was shown as two live ships | fixed |
| [hull-split-in-most-scans](hull-split-in-most-scans.md) | A long hull that most scans split is live twice while it lies at rest or is first seen | **open** |
| [id-passes-to-neighbour-after-a-gap](id-passes-to-neighbour-after-a-gap.md) | After an outage or lost scans, a nameless ship's id can pass to a neighbour that has come to her very place | **open** |
| [id-passes-to-neighbour-in-short-outage](id-passes-to-neighbour-in-short-outage.md) | A neighbour that closed in during an outage of under 30 s got a lost ship's id | fixed |
| [id-passes-to-neighbour-while-scans-are-lost](id-passes-to-neighbour-while-scans-are-lost.md) | While half or more of a moving crowd's reports are lost, a track can pass to the next ship, and count as a double for up to 16 s | fixed |
| [lagging-receiver-doubles-aircraft](lagging-receiver-doubles-aircraft.md) | A receiver that lagged behind a hub drew a second aircraft | fixed |
| [large-harbor-misnames-ships](large-harbor-misnames-ships.md) | In a harbor of 20,000 ships, 0.7% of names are wrong, and ids switch 17 times an hour | **open** |
| [lifeboat-beside-casualty-has-no-track](lifeboat-beside-casualty-has-no-track.md) | A boat that radar first sees within 80 m of a casualty, such as its lifeboat, can have no track until it draws off | fixed |
| [live-twice-beside-a-stopped-shard](live-twice-beside-a-stopped-shard.md) | A craft that left the water of a shard with no majority was live twice until the shard returned | fixed |
| [lone-aircraft-under-wrong-heights](lone-aircraft-under-wrong-heights.md) | A lone aircraft is live twice under a radar whose heights are over 240 m off | **open** |
| [lone-dark-boat-abeam-stays-unconfirmed](lone-dark-boat-abeam-stays-unconfirmed.md) | Under one radar that sees at most one named ship, a nameless boat is unconfirmed while a ship with no echo keeps station within ten of its plots' errors | **open** |
| [long-ship-live-at-antenna-and-middle](long-ship-live-at-antenna-and-middle.md) | A long ship under way can be live both at her antenna and at her middle for over 10 s | fixed |
| [lost-ships-forgotten-at-second-takeover](lost-ships-forgotten-at-second-takeover.md) | After an outage, an ended boat returned if a shard nearby changed its worker again | fixed |
| [lost-track-live-again-after-handoff](lost-track-live-again-after-handoff.md) | After an outage, a lost track became live again when it changed shard | fixed |
| [mask-hides-boats-whose-tracks-break](mask-hides-boats-whose-tracks-break.md) | A boat that had sailed into a mask was lost for good when her track broke | fixed |
| [mask-misjudges-a-track-in-a-crowd](mask-misjudges-a-track-in-a-crowd.md) | One to five boats in a hundred that turn hard beside a masked road stay hidden until they leave the mask, and some cars from before a mask stay shown | **open** |
| [mask-of-one-radar-hides-boat-from-all](mask-of-one-radar-hides-boat-from-all.md) | A mask for one radar hid the boats that other sensors saw too | fixed |
| [merged-ship-stays-hidden](merged-ship-stays-hidden.md) | After a takeover or a handoff, a ship that was wrongly merged stays hidden far beyond 400 m | fixed |
| [misaligned-radar-doubles-ships](misaligned-radar-doubles-ships.md) | A radar that started degrees off showed every ship twice | fixed |
| [misaligned-radar-over-few-ships](misaligned-radar-over-few-ships.md) | A radar that was 1.5° off over a few ships could double one for minutes | fixed |
| [misaligned-radar-taken-for-a-camera](misaligned-radar-taken-for-a-camera.md) | A radar that started degrees off over a crowd could stay unaligned for a minute, and show ships twice | fixed |
| [mmsi-change-leaves-double](mmsi-change-leaves-double.md) | A ship that changed its MMSI was live twice for a minute | fixed |
| [moored-ship-dragged-by-shore-echoes](moored-ship-dragged-by-shore-echoes.md) | Rough echoes of the shore dragged a moored ship some hundred metres off | fixed |
| [name-passes-in-a-radar-shadow](name-passes-in-a-radar-shadow.md) | A ship that goes into a radar's shadow loses its name to a boat 200 m away, until its next fixes | fixed |
| [named-boat-live-twice](named-boat-live-twice.md) | A small named boat could have two live tracks side by side for over 10 s | fixed |
| [named-ship-takes-clutter-after-outage](named-ship-takes-clutter-after-outage.md) | Just after an outage, a named ship's track can dart 150 m to a false plot for about two seconds | **open** |
| [nameless-aircraft](nameless-aircraft.md) | Nameless aircraft under slow radars were found late, lost over ships, and led off by false plots | fixed |
| [nameless-backlog-lost-in-takeover](nameless-backlog-lost-in-takeover.md) | A few late plots that fit no track are left out of every trail if their worker dies within 1.5 s | **open** |
| [nameless-jet-never-shown](nameless-jet-never-shown.md) | A nameless jet that flies faster than about 400 m/s is never shown | fixed |
| [narrow-links-double-ships](narrow-links-double-ships.md) | On links with three quarters of the bandwidth that they need, about a dozen objects of 60,000 are live twice for up to 16 s | **open** |
| [neighbours-backlog-bends-trail](neighbours-backlog-bends-trail.md) | After a takeover or a short outage, a neighbour's late plots could bend a named ship's straight trail | fixed |
| [newcomer-at-anchor-is-live-twice](newcomer-at-anchor-is-live-twice.md) | A ship that anchors where a named one lay is two live, named tracks, after a takeover for over a minute | fixed |
| [old-spelling-doubles-during-upgrade](old-spelling-doubles-during-upgrade.md) | A craft whose identity is sent in capitals is shown twice while a cluster is being upgraded from 0.13.0 | **open** |
| [outage-undoes-end](outage-undoes-end.md) | An outage of over 30 s undoes the end or the merge of a nameless track that has a neighbour | fixed |
| [own-echo-proven-a-second-craft](own-echo-proven-a-second-craft.md) | A drone and its own echo stay live for good once their offset has shrunk | fixed |
| [own-echo-remembered-as-a-neighbour](own-echo-remembered-as-a-neighbour.md) | A ship's own echo is remembered as a neighbour, and stays live beside her name | fixed |
| [pair-doubles-marine-radar](pair-doubles-marine-radar.md) | A redundant pair shows a marine radar's targets twice, unless the radar's clock is right | fixed |
| [passing-boat-hidden-as-part-of-anchored-ship](passing-boat-hidden-as-part-of-anchored-ship.md) | A boat that passes an anchored ship is taken off the screen for up to three minutes | fixed |
| [passing-boats-drop-from-live-after-takeover](passing-boats-drop-from-live-after-takeover.md) | About 20 s after a takeover, boats that pass ships at anchor are unconfirmed for 3 to 10 s | fixed |
| [placeholder-uid-hides-drones](placeholder-uid-hides-drones.md) | Hovering drones under one placeholder uid had one track between them | fixed |
| [quiet-ais-link-dated-a-minute-early](quiet-ais-link-dated-a-minute-early.md) | The first fix for backlogs could date a quiet AIS link a minute early for good | fixed |
| [radar-heard-twice](radar-heard-twice.md) | A radar that reaches the cluster by two paths puts every boat on the screen twice | fixed |
| [radar-over-a-crowd-aligned-late](radar-over-a-crowd-aligned-late.md) | A radar that started over 4° off, above a dense harbor, could take 13 s to be aligned, and show ships twice for that long | fixed |
| [radar-sees-only-the-boats-beside-named-ships](radar-sees-only-the-boats-beside-named-ships.md) | A radar that sees no named ship, but a dark boat at the same offset from each, can be taken for biased | **open** |
| [radar-shadow-erases-name](radar-shadow-erases-name.md) | A dark ship came out of a radar's shadow as a new track, with no trace of her name | fixed |
| [radar-track-live-beside-named-flight](radar-track-live-beside-named-flight.md) | An aircraft with a transponder can have a second, nameless live track for over 10 s | fixed |
| [rafted-ship-leaves-the-screen](rafted-ship-leaves-the-screen.md) | One of two named ships that lie side by side in an anchorage leaves the screen until her next fix | fixed |
| [raised-mask-hides-vessels](raised-mask-hides-vessels.md) | A mask that began above the sea hid the vessels under it, and "who was there" listed them | fixed |
| [real-coast-doubles](real-coast-doubles.md) | On the simulated coast with awkward sensors, about two objects of 60,000 are live twice for over 10 s in two minutes | **open** |
| [removed-ship-returns-after-power-cut](removed-ship-returns-after-power-cut.md) | After a power cut, a ship that was ended or merged on a shard's edge could come back, and a survivor could jump to the other ship | fixed |
| [restart-after-vouch-renumbers](restart-after-vouch-renumbers.md) | A restart between two vouches gave every moving ship a new id, though the disks were intact | fixed |
| [rough-fix-rafts-a-ship](rough-fix-rafts-a-ship.md) | One rough fix rafts a ship to her neighbour, while her own berth keeps a track too | fixed |
| [rough-height-doubles-aircraft](rough-height-doubles-aircraft.md) | A radar's rough heights made an aircraft live twice, for minutes | fixed |
| [rough-sensor-drags-ship-at-rest](rough-sensor-drags-ship-at-rest.md) | A rough second sensor that gives a ship's identity drags it, at rest, up to a kilometre from its own sharp fixes | fixed |
| [second-merge-undoes-first](second-merge-undoes-first.md) | Merging a survivor into a third track undoes the first merge | fixed |
| [second-track-under-a-lone-radar](second-track-under-a-lone-radar.md) | Under faults, a ship on a shard's edge under one radar could get a second track that was never merged | fixed |
| [seldom-heard-ship-gets-new-tracks](seldom-heard-ship-gets-new-tracks.md) | A ship that reports every six minutes gets a new track each time, if a radar nearby does not see her | fixed |
| [shadow-loses-boat-to-a-mask](shadow-loses-boat-to-a-mask.md) | A boat that was unseen for 30 s in a mask, and did not hold her course and speed, was never shown again | fixed |
| [shared-mmsi-hides-boats-at-rest](shared-mmsi-hides-boats-at-rest.md) | Boats at rest that shared an MMSI and stated no speed had one track between them | fixed |
| [ship-in-shadow-loses-name-to-neighbour](ship-in-shadow-loses-name-to-neighbour.md) | A ship that turns into a radar shadow can lose her name to the nameless boat that sailed near her | fixed |
| [ship-in-shadow-stays-in-doubt](ship-in-shadow-stays-in-doubt.md) | A ship stays unconfirmed in a radar's shadow, or loses her name, if a nameless boat first shows as her echo ends | **open** |
| [ship-replaced-during-outage](ship-replaced-during-outage.md) | A ship that takes another's very berth in an outage bears its name, and an ended boat returns if it and a neighbour both turned | **open** |
| [ship-retakes-neighbours-echo](ship-retakes-neighbours-echo.md) | A ship that states no size took a nameless neighbour's echo while her own was just getting a track, and was live twice for over 10 s | fixed |
| [ship-takes-named-neighbours-echo](ship-takes-named-neighbours-echo.md) | A ship that states no size could keep a named neighbour's echo for its own | fixed |
| [ship-with-no-speed-is-live-twice](ship-with-no-speed-is-live-twice.md) | A ship that stated no speed, and was heard once a minute, could be live twice until her third fix | fixed |
| [ships-doubled-in-deep-overload](ships-doubled-in-deep-overload.md) | Far past its capacity, a cluster could give a lost ship's id to a neighbour, which counted as two live tracks for some seconds | fixed |
| [ships-in-one-resolution-cell](ships-in-one-resolution-cell.md) | Two nameless craft that every sensor sees as one echo are shown as one | unavoidable |
| [silent-raft-live-beside-its-beacon](silent-raft-live-beside-its-beacon.md) | A raft and its beacon became two live tracks once their sensors had fallen silent | fixed |
| [split-hull-with-a-neighbour](split-hull-with-a-neighbour.md) | One in 25 nameless hulls whose echo splits is live twice for up to 31 s if boats sail within 300 m of it | **open** |
| [spoofed-ais-doubles-ships-under-radar](spoofed-ais-doubles-ships-under-radar.md) | Spoofed ships were live twice: under their names far away, and nameless at their echoes | fixed |
| [stale-velocity-doubles-a-ship](stale-velocity-doubles-a-ship.md) | A long ship that repeats an old course is live twice, at her antenna and at her echo | fixed |
| [stalled-ais-link-doubles-ships](stalled-ais-link-doubles-ships.md) | After a link stalls, a feed dates the backlog as new, and moving ships are shown twice | fixed |
| [steadily-late-ship-is-never-shown](steadily-late-ship-is-never-shown.md) | A ship under way whose fixes were steadily 6 s or more later than the rest of her sensor's was never live, and could leave the screen | fixed |
| [steady-ships-lose-ids-in-an-outage](steady-ships-lose-ids-in-an-outage.md) | After a minute's outage, about one steady nameless ship in ten still gets a new id, and in two runs with 60,000 objects all did | **open** |
| [stopped-shard-still-doubles-some](stopped-shard-still-doubles-some.md) | A casualty, or a craft in a crowd, that sails out of a stopped shard can be live twice | **open** |
| [stray-flight-lives-on-clutter](stray-flight-lives-on-clutter.md) | A nameless track that has left its aircraft for other plots can stay live for over 10 s, miles from the right one | **open** |
| [takeover-changes-some-small-worlds](takeover-changes-some-small-worlds.md) | A takeover still changes how some craft is shown, for over 24 s, in about one small world in eighty | **open** |
| [takeover-doubts-turning-aircraft](takeover-doubts-turning-aircraft.md) | After a takeover, a nameless aircraft that turns can be unconfirmed for over 24 s, where it would have been live | fixed |
| [takeover-ends-anchored-ships](takeover-ends-anchored-ships.md) | After a takeover, ships at anchor leave the screen, and some of their tracks end | fixed |
| [takeover-ends-tracks-of-full-worker](takeover-ends-tracks-of-full-worker.md) | A takeover ends the tracks of anchored ships on a worker that holds over 400,000 | fixed |
| [takeover-forgets-relays-and-rivals](takeover-forgets-relays-and-rivals.md) | After a takeover, a late relay doubled a nameless ship for as long as it was late, and an ended boat that was still being sought returned | fixed |
| [takeover-forgets-sensors-links](takeover-forgets-sensors-links.md) | After a takeover, a slow link's reports passed for a backlog, and a late relay's for news | fixed |
| [takeover-just-after-vouch-undoes-merge](takeover-just-after-vouch-undoes-merge.md) | A takeover within seconds of a vouch could undo a merge across a shard edge | fixed |
| [takeover-taken-for-an-outage](takeover-taken-for-an-outage.md) | On a quiet shard a takeover is taken for a long outage, and ships at anchor become unconfirmed | fixed |
| [track-on-two-shards-after-vouch](track-on-two-shards-after-vouch.md) | After a vouch, a track stays on two shards, and its steadily reported ship leaves every screen | fixed |
| [trails-jump-after-outage](trails-jump-after-outage.md) | After an outage, a lost ship's track could be merged with a neighbour's, and its trail jumped by hundreds of metres | fixed |
| [two-quick-looks-prove-a-flight](two-quick-looks-prove-a-flight.md) | Two quick looks at each of two objects can prove a flight between them | fixed |
| [undo-loses-identity](undo-loses-identity.md) | A track that a supervisor had identified and then ended or merged came back from an undo without that identity | fixed |
| [unfed-flight-stays-live](unfed-flight-stays-live.md) | A nameless aircraft under slow radars can be live twice for over 10 s | fixed |
| [unsized-ship-takes-nameless-neighbours-echo](unsized-ship-takes-nameless-neighbours-echo.md) | A ship that states no size can take a nameless boat in line with her for her echo, which hides the boat | **open** |
| [untraced-doubles-under-faults](untraced-doubles-under-faults.md) | In a deep overload, an object is now and then live twice for over 10 s | **open** |
| [untraced-jumps-of-tracks](untraced-jumps-of-tracks.md) | A resting ship's speed has jumped to 8 m/s, and a sound radar was once shifted by 1,500 m | **open** |
| [upgrade-in-a-storm-doubles-objects](upgrade-in-a-storm-doubles-objects.md) | After all nodes restarted in a storm, a track that lived on stray plots could double its ship | fixed |
| [vanished-aircraft-lives-on-anothers-plots](vanished-aircraft-lives-on-anothers-plots.md) | The name of an aircraft that has vanished lives on another's plots | fixed |
| [vouch-undoes-merge](vouch-undoes-merge.md) | A vouch undoes a merge across a shard edge | fixed |
| [wild-first-fix-shown](wild-first-fix-shown.md) | A ship whose very first fix is wild is also shown at that place, unconfirmed, until its next fix | unavoidable |
| [wild-fix-moves-anchored-ship](wild-fix-moves-anchored-ship.md) | With no radar, one wild fix moves a ship at anchor by up to 720 m, until her next fix | **open** |
| [wrong-kind-or-height-doubles-a-craft](wrong-kind-or-height-doubles-a-craft.md) | A few plots of another craft give a track a wrong kind or height, and it is then live twice | fixed |

## Overload

| bug | what went wrong | state |
| --- | --- | --- |
| [adding-nodes-under-load-is-late](adding-nodes-under-load-is-late.md) | Adding nodes to a cluster that is short of CPU can delay reports by over 3 s | fixed |
| [b2-java-client-refuses-a-repeat](b2-java-client-refuses-a-repeat.md) | In overload, the Java client could give `overload` for a report that its caller sent again after it was saved | fixed |
| [b2-repeat-refused-as-overload](b2-repeat-refused-as-overload.md) | A busy node could refuse a repeat of a saved report as `overload` | fixed |
| [c4-json-swamps-event-loops](c4-json-swamps-event-loops.md) | Plain JSON at many times capacity can swamp three nodes that share one core | fixed |
| [cell-moves-on-narrow-links-are-late](cell-moves-on-narrow-links-are-late.md) | Moving many cells over links that have only 15% to spare delays reports by over 3 s | fixed |
| [cold-cluster-is-late-on-a-starved-host](cold-cluster-is-late-on-a-starved-host.md) | A new national cluster may publish late while its machines lose much of their CPU | **open** |
| [distress-in-a-large-body-waits-its-turn](distress-in-a-large-body-waits-its-turn.md) | In a flood, distress in a body of over 32 KiB waits behind its sender's other large bodies | fixed |
| [e1-gzip-streams-lag-in-flood](e1-gzip-streams-lag-in-flood.md) | When a flood meets a storm's flush, compressed streams can fall 11 s behind | fixed |
| [e10-report-in-doubt-saved-late](e10-report-in-doubt-saved-late.md) | After a pause in a flood, a report of unknown outcome can be saved 10 s after it was first sent | fixed |
| [e11-large-cluster-late-in-overload](e11-large-cluster-late-in-overload.md) | A large cluster that is overloaded can take up to 10 s to publish accepted reports | fixed |
| [e2-flood-goes-unanswered](e2-flood-goes-unanswered.md) | In a plain JSON flood on small nodes, some requests get no verdict within 3 s | fixed |
| [e3-accepted-reports-late-in-flood](e3-accepted-reports-late-in-flood.md) | In a large flood on nodes that share one core, accepted reports take over 3 s to reach readers | **open** |
| [e5-modest-sender-refused](e5-modest-sender-refused.md) | A sender within an equal share is refused beside another's flood | fixed |
| [e6-refused-after-own-flood](e6-refused-after-own-flood.md) | A sender stays refused after its own flood has ended, while another floods | fixed |
| [e7-cold-cluster-is-late](e7-cold-cluster-is-late.md) | Three new nodes that share one core delay or refuse their first reports | fixed |
| [e9-full-load-refused-in-part](e9-full-load-refused-in-part.md) | With some seeds, or beside other work, `faults whole-brief` leaves more than its 1% of timely reports unsaved | **open** |
| [ended-doubles-prolong-an-overload](ended-doubles-prolong-an-overload.md) | With zones, an overload's ended tracks use up the rules' time, which delays alerts and prolongs the overload | fixed |
| [expired-rows-keep-worker-overloaded](expired-rows-keep-worker-overloaded.md) | Two expired rows a second keep an idle worker strained, so it refuses another sender's new objects | fixed |
| [f8-ships-leave-screen-in-flood](f8-ships-leave-screen-in-flood.md) | In a large flood, 2% of the known ships can leave the screen | **open** |
| [flood-beyond-what-nodes-receive](flood-beyond-what-nodes-receive.md) | When a plain flood brings more bytes than the nodes can receive, requests time out, distress in them goes unconfirmed, and what is saved is late | **open** |
| [flood-mark-outlasts-flush](flood-mark-outlasts-flush.md) | On a very busy machine, a sender stays refused after its flush has ended | fixed |
| [forwarded-reports-late-on-narrow-links](forwarded-reports-late-on-narrow-links.md) | On links with about half of what they need, or less, reports that are sent to any node can be saved 10 to 30 s late | **open** |
| [full-worker-saves-unshown-object](full-worker-saves-unshown-object.md) | A full worker answers "saved" for an object that it will never show | fixed |
| [history-starves-on-busy-cores](history-starves-on-busy-cores.md) | On nodes with no spare CPU, reads of stored observations get no answer, and a backup takes minutes | fixed |
| [late-on-separate-machines](late-on-separate-machines.md) | In a simulation of overloaded machines that differ sixfold in speed, accepted reports take over 3 s | **open** |
| [light-burst-refused-beside-a-flood](light-burst-refused-beside-a-flood.md) | As another token's flood begins, a light sender that posts in batches can get 429 | **open** |
| [loaded-handover-is-late](loaded-handover-is-late.md) | A handover that takes over 4 s, or over 3 s under a light load, delays accepted reports by as long | **open** |
| [mute-needs-the-controller](mute-needs-the-controller.md) | Without the controller, an admin cannot mute a sensor that floods the cluster | **open** |
| [narrow-link-collapses-cluster](narrow-link-collapses-cluster.md) | Links between nodes that are too narrow, or that lose packets under Reno, collapse the cluster | fixed |
| [narrow-link-is-late](narrow-link-is-late.md) | As a link narrows, a reader can get accepted reports after 3 s | fixed |
| [narrow-links-stall-and-save-less](narrow-links-stall-and-save-less.md) | On links with about half of what they need, connections stall, leaders resign, and too little is saved | **open** |
| [national-service-is-late-with-a-site-lost](national-service-is-late-with-a-site-lost.md) | In the national service's worst ten seconds, accepted reports can take 3 to 3.5 s | **open** |
| [nearly-full-disks-empty-picture-unannounced](nearly-full-disks-empty-picture-unannounced.md) | With nearly full disks the picture freezes and then empties, while officers are told that it is live | fixed |
| [new-cluster-refuses-first-seconds](new-cluster-refuses-first-seconds.md) | A new cluster under a heavy load refuses part of its first seconds | **open** |
| [old-expiry-refuses-timely-reports](old-expiry-refuses-timely-reports.md) | After fast clocks are corrected, one sender's earlier expiries make a shard refuse others' timely reports | fixed |
| [overload-bounds-hold-for-most-seeds](overload-bounds-hold-for-most-seeds.md) | In some simulated overloads, over 1% of reports are left in doubt, or a takeover refuses some | **open** |
| [packet-after-a-refusal-has-a-long-deadline](packet-after-a-refusal-has-a-long-deadline.md) | A packet that was sent just after a refusal could get a calm cluster's deadline | fixed |
| [plain-senders-collapse-the-cluster](plain-senders-collapse-the-cluster.md) | With a little too little CPU, senders that time out and resend delay accepted reports by up to 30 s | fixed |
| [queue-after-a-fault-is-called-overload](queue-after-a-fault-is-called-overload.md) | Reports that have waited 3 s through a fault can be refused as `overload` by a worker with time for them | **open** |
| [reads-queue-beyond-their-callers](reads-queue-beyond-their-callers.md) | On nodes with no spare CPU, a read of the past could wait with neither an answer nor a refusal | fixed |
| [refusal-of-a-slow-upload-is-late](refusal-of-a-slow-upload-is-late.md) | In a flood, a 429 can take 2 s or more | **open** |
| [report-in-doubt-without-deadline](report-in-doubt-without-deadline.md) | In a flood, resent reports were refused, and so stayed in doubt, though their worker could have saved them in time | fixed |
| [resends-are-late-in-a-deep-shortage](resends-are-late-in-a-deep-shortage.md) | In a deep shortage of CPU, accepted reports can still take up to 30 s, above all while a node comes back | **open** |
| [resends-through-a-balancer-can-be-late](resends-through-a-balancer-can-be-late.md) | If a node dies in an overload, what sensors resend through a balancer can be refused, and saved over 3 s after its first attempt | **open** |
| [returning-node-is-slow-to-help](returning-node-is-slow-to-help.md) | Under a heavy load, a node that returns can take most of a minute to help, or be given work too soon | **open** |
| [returning-site-restarts-workers](returning-site-restarts-workers.md) | When a site comes back from a power cut, the other sites' workers start again, and a busy cluster refuses reports for up to 40 s | **open** |
| [screens-scatter-at-scale](screens-scatter-at-scale.md) | With 500 screens and 1,000,000 reports a second, screens scatter over the nodes and fall up to 11 s behind | **open** |
| [silence-taken-for-full-links](silence-taken-for-full-links.md) | A worker whose standbys were silent for half a second could refuse reports as `overload`, though it had no load | fixed |
| [site-loss-refuses-reports](site-loss-refuses-reports.md) | After a site is lost at the national peak, its successors refuse reports that could have waited | **open** |
| [site-lost-at-peak-is-late](site-lost-at-peak-is-late.md) | A site that falls silent amid a deep overload can delay reports by over 3 s | fixed |
| [slow-answers-close-the-window](slow-answers-close-the-window.md) | While answers take 2 to 3 s, as from a very slow disk or shard, a node refuses reports that it could have published in time | **open** |
| [spare-shards-are-late](spare-shards-are-late.md) | At the national load, a new cluster delays accepted reports by over 3 s in its first seconds | fixed |
| [standbys-apply-every-row](standbys-apply-every-row.md) | Standbys apply every row themselves, since the worker's reads leave its summaries empty | fixed |
| [strain-refuses-what-could-wait](strain-refuses-what-could-wait.md) | A new cluster, or one in a flush, refused reports that it could have published in time | fixed |
| [sudden-crowd-is-refused](sudden-crowd-is-refused.md) | A sudden harbor of 20,000 has nearly half its reports refused | fixed |
| [untraced-refusals-and-slowness](untraced-refusals-and-slowness.md) | A steady sender has been refused beside many readers, and a healthy node has called itself slow | **open** |
| [window-is-no-bound](window-is-no-bound.md) | Short of CPU, a gateway takes on more than its workers can refuse in time, and reports take up to 23 s | fixed |
| [worker-holds-500000-tracks](worker-holds-500000-tracks.md) | A worker refuses new objects past 500,000 tracks, about 2 GB, where the aim is 3 GB | fixed |

## Zones and rules

| bug | what went wrong | state |
| --- | --- | --- |
| [aircraft-have-a-harbors-limits](aircraft-have-a-harbors-limits.md) | Without `cpa_m`, two jets that would pass 400 m apart at one height raised nothing | fixed |
| [alarms-counted-under-a-caution](alarms-counted-under-a-caution.md) | In a storm of many rules, alarms are counted by an alert that is only a caution | fixed |
| [alerts-only-counted-below-limits](alerts-only-counted-below-limits.md) | Occurrences get no alert though every stated limit has room | fixed |
| [anchored-ship-called-dark](anchored-ship-called-dark.md) | Radar noise has ships at anchor called `dark` after 180 s, not 600 | fixed |
| [briefly-heard-ship-beside-silent-shard](briefly-heard-ship-beside-silent-shard.md) | A ship that was heard too briefly to be confirmed raised no alert while a shard was away for two minutes | fixed |
| [briefly-heard-ship-is-called-late](briefly-heard-ship-is-called-late.md) | A ship that is heard only once in a zone raises her alert 30 minutes later | **open** |
| [briefly-heard-ship-is-not-judged](briefly-heard-ship-is-not-judged.md) | A track that is never confirmed, and ends with fewer than ten updates, raises no alert | fixed |
| [circling-ship-never-loiters](circling-ship-never-loiters.md) | A ship that circles 350 m from one place never raises `loiter`, whose limit is 500 m | fixed |
| [collision-misjudges-turning-ships](collision-misjudges-turning-ships.md) | With rough radar, `collision` misses ships that meet in a turn, and calls ships abreast in a bend | **open** |
| [confirmed-zone-goes-unjudged](confirmed-zone-goes-unjudged.md) | After a takeover, ships cross a confirmed zone's line and raise no alert | fixed |
| [cross-ignores-height](cross-ignores-height.md) | An airliner at 10,000 m sets off a line that ends at 100 m | fixed |
| [crossing-lost-while-unconfirmed](crossing-lost-while-unconfirmed.md) | A crossing raises nothing if its track changes shard or worker while unconfirmed | fixed |
| [crossing-missed-after-outage](crossing-missed-after-outage.md) | A ship that leaves a port and crosses a line during an outage raises no `cross` alert | fixed |
| [crowded-rules-are-accepted](crowded-rules-are-accepted.md) | Zones that could never all judge one place were accepted | fixed |
| [crowded-rules-do-not-judge](crowded-rules-do-not-judge.md) | Over 10,000 rules on one track, 200 about pairs, or a million on a shard can still be put in some ways, and those beyond do not judge it | **open** |
| [dark-misses-ship-silent-before-rule](dark-misses-ship-silent-before-rule.md) | `dark` never called a ship that was already silent when the first such rule was put | fixed |
| [dark-ship-crosses-narrow-zone-uncalled](dark-ship-crosses-narrow-zone-uncalled.md) | A ship that is already dark crosses a narrow zone and raises nothing | fixed |
| [dead-radar-alert-crowded-out](dead-radar-alert-crowded-out.md) | A dead radar's alert closes as if it had recovered, once 500 sensors with earlier names are silent | fixed |
| [dead-receiver-can-pass-for-working](dead-receiver-can-pass-for-working.md) | A ship whose receiver died before a `dark` rule was put is now and then called dark | **open** |
| [descending-aircraft-warned-late](descending-aircraft-warned-late.md) | An aircraft that descends into another gets 15 s of warning, whatever `tcpa_s` is | fixed |
| [drag-alarm-outlasts-drag-of-sheering-ship](drag-alarm-outlasts-drag-of-sheering-ship.md) | A `drag` alarm stays active after the anchor holds again, for as long as the ship swings widely | fixed |
| [drifting-boat-called-dragging](drifting-boat-called-dragging.md) | A boat that drifts through an anchorage at under a knot raises `drag`, though it never anchored | unavoidable |
| [except-ignores-imo](except-ignores-imo.md) | `except` accepts an `imo:` identity and ignores it | fixed |
| [exception-before-finalize-ends-alerts](exception-before-finalize-ends-alerts.md) | Before `finalize`, a new exception ends all its rule's alerts | fixed |
| [exception-raises-alerts-anew](exception-raises-alerts-anew.md) | Adding one exception to a rule ends the alerts of all ships inside, and raises them anew | fixed |
| [false-fixes-raise-alarm-in-mixed-cluster](false-fixes-raise-alarm-in-mixed-cluster.md) | Beside a node of 0.12.0, a few false fixes raised a zone's alarm | fixed |
| [former-shapes-fill-room-of-zones](former-shapes-fill-room-of-zones.md) | The former shapes of redrawn zones could fill the room for zones and watch lists | fixed |
| [hovering-helicopter-has-30-metres](hovering-helicopter-has-30-metres.md) | `collision` lets an aircraft pass as close as 30 m to a hovering helicopter | **open** |
| [identify-disables-dark](identify-disables-dark.md) | `identify` on a silent ship switches its `dark` alert off for good | fixed |
| [interface-saves-unknown-kind-of-identity](interface-saves-unknown-kind-of-identity.md) | A program can save `Callsign:SVAB2` in a watch list or an exception, though no feed reports it | fixed |
| [late-list-misses-ended-ship](late-list-misses-ended-ship.md) | A listed ship that comes and goes while its shard cannot get the list raises no alert | fixed |
| [late-redrawn-zone-misses-ship](late-redrawn-zone-misses-ship.md) | A shard that lacks a redrawn zone for over two minutes calls no ship for it, and only warns of the period | **open** |
| [late-rules-miss-pairs-and-lists](late-rules-miss-pairs-and-lists.md) | A shard that could not get a redrawn zone or a rule about pairs or silence judged without it, and nobody was told | fixed |
| [listed-identity-never-matches](listed-identity-never-matches.md) | A watch list or exception saves an identity that can never match | fixed |
| [listed-ship-escapes-by-new-mmsi](listed-ship-escapes-by-new-mmsi.md) | A listed ship ends its own alert by changing its MMSI | fixed |
| [many-ended-ways-wait-in-memory](many-ended-ways-wait-in-memory.md) | If thousands of tracks end in one step while they wait for the rules, and the worker fails in the next few, some raise no alert | fixed |
| [meeting-ended-by-one-wild-speed](meeting-ended-by-one-wild-speed.md) | One wild speed ended a `meet` alert, which was then raised again | fixed |
| [misspelt-zone-key-saved-in-silence](misspelt-zone-key-saved-in-silence.md) | A zone with `rule` for `rules` was saved without a word, and raised nothing | fixed |
| [old-list-cannot-be-changed](old-list-cannot-be-changed.md) | After an upgrade, a watch list with old typing slips can no longer be changed | fixed |
| [passage-before-a-zone-was-put-raises](passage-before-a-zone-was-put-raises.md) | A ship that passed a place between two reports is called by a zone that was put after it had left | fixed |
| [passage-before-a-zone-was-redrawn-raises](passage-before-a-zone-was-redrawn-raises.md) | A ship that passed a place between two reports is called by a zone that was enlarged over it after it had left | fixed |
| [passage-before-schedule-raises](passage-before-schedule-raises.md) | A ship that passed a zone before its schedule began is called for entering it | fixed |
| [passing-boat-called-loitering](passing-boat-called-loitering.md) | A boat that passes under a noisy radar, or alters course, is called for loitering | fixed |
| [redraw-loses-crossing-under-way](redraw-loses-crossing-under-way.md) | Any redrawing of a zone lost the `cross` or `exit` of a ship that was just over its edge | fixed |
| [redrawn-zone-after-takeover](redrawn-zone-after-takeover.md) | After a change of worker, a zone that was just enlarged can call a ship that passed there shortly before | fixed |
| [republished-track-called-by-later-zone](republished-track-called-by-later-zone.md) | A ship was called for a zone that was put after she had passed, if her track was published again before her next report | fixed |
| [slow-drag-alarm-goes-inactive](slow-drag-alarm-goes-inactive.md) | The alarm for a slowly dragging ship goes inactive while she drags on | fixed |
| [slow-drag-ends-and-repeats](slow-drag-ends-and-repeats.md) | The alarm of a ship that drags at under a knot ends after a minute, and is raised again and again | fixed |
| [slow-node-keeps-workers-without-zones](slow-node-keeps-workers-without-zones.md) | A node that cannot get a confirmed zone keeps its workers, which judge without it after two minutes | fixed |
| [spoof-ends-without-agreement](spoof-ends-without-agreement.md) | A `spoof` alert can end though its transponder has not agreed with its echo again | fixed |
| [swinging-ship-drags-without-alarm](swinging-ship-drags-without-alarm.md) | A ship that swings at anchor and then drags raises no alarm | fixed |
| [takeover-forgets-whose-tracks-ended](takeover-forgets-whose-tracks-ended.md) | After a change of worker, false fixes of a ship whose true track has just ended raise an alarm | fixed |
| [takeover-loses-way-of-ended-track](takeover-loses-way-of-ended-track.md) | If a track ends while its updates wait for the rules, and its shard then changes worker, they raise no alert | fixed |
| [track-that-ends-unconfirmed-is-not-judged](track-that-ends-unconfirmed-is-not-judged.md) | What a track does in its last unconfirmed seconds raises no alert | fixed |
| [trimmed-zone-forgets-earlier-passage](trimmed-zone-forgets-earlier-passage.md) | A ship that passed through a zone between two reports raises nothing if that part is trimmed away before the second | fixed |
| [turn-between-reports-is-not-foreseen](turn-between-reports-is-not-foreseen.md) | `collision` cannot foresee a turn that a ship begins after its last report | unavoidable |
| [turning-ship-warned-late](turning-ship-warned-late.md) | `collision` warns late or never of a ship in a steady turn | fixed |
| [unconfirmed-track-never-judged](unconfirmed-track-never-judged.md) | A track that stays unconfirmed is judged by no zone or watch list | fixed |
| [untraced-late-zone-alerts](untraced-late-zone-alerts.md) | A zone's alert once never came, and a `dark` alert once came 4.7 s late | **open** |
| [yaw-raises-collision-alarms](yaw-raises-collision-alarms.md) | A ship that only yaws raises false alarms of `collision` | fixed |
| [zone-benchmark-does-not-finish](zone-benchmark-does-not-finish.md) | With thousands of zones over a coast, alerts come seconds late | fixed |
| [zone-change-misjudged-beside-old-node](zone-change-misjudged-beside-old-node.md) | During an upgrade, a node of 0.13.0 that takes over a shard just after a zone has changed misjudges ships that passed before the change | **open** |
| [zone-changes-as-its-worker-does](zone-changes-as-its-worker-does.md) | A zone that was put or redrawn just as a shard changed its worker called ships that had passed there before, and missed those in a part that it lost | fixed |
| [zone-dated-ahead-cuts-ways](zone-dated-ahead-cuts-ways.md) | A zone that was put by a node with a fast clock can later misjudge a ship, once | **open** |
| [zone-ids-that-are-not-kept](zone-ids-that-are-not-kept.md) | An import takes zone ids that collide, or that can never be deleted | fixed |
| [zone-unjudged-after-two-minutes-without-it](zone-unjudged-after-two-minutes-without-it.md) | If none of a shard's living replicas can get a confirmed zone for two minutes, it judges without it | fixed |

## Reads

| bug | what went wrong | state |
| --- | --- | --- |
| [alert-stream-repeats-after-missing-shard](alert-stream-repeats-after-missing-shard.md) | A stream of alerts that began while a shard was missing gives some versions twice | fixed |
| [alert-stream-skips-unmarked](alert-stream-skips-unmarked.md) | The alert stream leaves out versions beside a missing shard, and does not say so | fixed |
| [archived-alerts-hidden-after-wipe](archived-alerts-hidden-after-wipe.md) | After a shard was wiped, its closed alerts in the archive were never read | fixed |
| [audit-of-a-week-cannot-be-read](audit-of-a-week-cannot-be-read.md) | With an archive in S3, a minute of the audit log took 47 s to read, and six days got no answer | fixed |
| [b5-read-misses-moved-cell](b5-read-misses-moved-cell.md) | With over 16 shards, a read lacked a moved cell's tracks until the node learnt of the move | fixed |
| [b7-old-hidden-track-goes-back-in-version](b7-old-hidden-track-goes-back-in-version.md) | A read by id gave an older version than the stream did, for a track that changed shard while hidden and ended under 0.4.0 or earlier | fixed |
| [b8-trail-changes-when-cell-moves](b8-trail-changes-when-cell-moves.md) | When a silent track went to another shard, its trail could gain a point, or its last point could move | fixed |
| [backlog-gives-masked-track-a-history](backlog-gives-masked-track-a-history.md) | A backlog put masked echoes into playback | fixed |
| [backup-records-wrong-gaps](backup-records-wrong-gaps.md) | A backup could record a gap that was too narrow, or one that was none | fixed |
| [brief-slowdown-ends-export](brief-slowdown-ends-export.md) | Two seconds of S3's throttling ended an export | fixed |
| [checker-compared-a-held-updates-epoch](checker-compared-a-held-updates-epoch.md) | The checker said that two streams differed when one had rightly held an update back | fixed |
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
| [crossing-lost-if-track-changes-before-next-report](crossing-lost-if-track-changes-before-next-report.md) | Playback, passages and incidents missed a ship that was in the area between two reports, if she left the screens or called before the next | fixed |
| [crowded-span-of-alerts-is-refused](crowded-span-of-alerts-is-refused.md) | The alerts of a past moment cannot be listed if over 50,000 were open then | fixed |
| [cut-off-node-raises-wrong-alerts](cut-off-node-raises-wrong-alerts.md) | A node that was cut off raised SensorSilent for working sensors, and no alert named it | fixed |
| [cut-playback-page-shows-other-time](cut-playback-page-shows-other-time.md) | A page of playback that was cut short gave tracks as they were after it | fixed |
| [ended-track-leads-nowhere](ended-track-leads-nowhere.md) | An ended track's panel did not point to the ship's new track, and search did not say in words which had ended | fixed |
| [ended-track-returns-from-old-transfer](ended-track-returns-from-old-transfer.md) | An ended track could return to views when the shard that it had left came back from an outage | fixed |
| [expired-merge-reads-as-end](expired-merge-reads-as-end.md) | A held track whose merge has expired is given as ended, at its last kept position | fixed |
| [export-holds-padded-area](export-holds-padded-area.md) | An export held the padded area that was loaded, and not the screen | fixed |
| [export-misses-crossing-ship](export-misses-crossing-ship.md) | Exports and playback missed a ship that crossed the area between two reports | fixed |
| [export-of-alerts-is-stale](export-of-alerts-is-stale.md) | Export alerts lacks what was done since the period was loaded | fixed |
| [exports-differ-for-slow-reporters](exports-differ-for-slow-reporters.md) | Exports and incidents differ from the screen for ships that report every few minutes | fixed |
| [follow-overrides-link](follow-overrides-link.md) | Follow stayed on when a link was pasted, and pulled the map away | fixed |
| [forgotten-name-gives-a-later-one](forgotten-name-gives-a-later-one.md) | Once the table of names is full, playback shows a renamed craft under a name from another time | fixed |
| [forgotten-sensor-is-flagged-again](forgotten-sensor-is-flagged-again.md) | A sensor that was forgotten within a minute of its last report was flagged as silent again | fixed |
| [former-names-are-bounded](former-names-are-bounded.md) | Playback lacks the oldest names of the most renamed craft once the cluster has about 150,000 former names | **open** |
| [health-learns-outages](health-learns-outages.md) | Health learnt to ignore a sensor that kept failing | fixed |
| [held-track-is-not-found](held-track-is-not-found.md) | Past retention, a held track gives 404, and search can miss its ship | fixed |
| [holds-go-by-level-at-start](holds-go-by-level-at-start.md) | Until a restart, holds and the list of sensors went by the level that the cluster had when the node started | fixed |
| [http10-snapshot-never-ends](http10-snapshot-never-ends.md) | A snapshot had no end for an HTTP/1.0 client that asked for keep-alive | fixed |
| [hung-archive-alert-is-late](hung-archive-alert-is-late.md) | An archive that hung raised its alert only after minutes | fixed |
| [hung-archive-blocks-recent-playback](hung-archive-blocks-recent-playback.md) | While the archive hung, the reads that waited for it left no room for playback of the last minute | fixed |
| [incident-fails-without-controller](incident-fails-without-controller.md) | Without the controller, an incident could not be exported, and the request hung for 34 s | fixed |
| [incident-forgets-first-acknowledgement](incident-forgets-first-acknowledgement.md) | An incident lost an officer's acknowledgement once the alert had sounded again | fixed |
| [incident-lacks-corrections-and-notes](incident-lacks-corrections-and-notes.md) | An incident lacks corrections, notes on tracks, zones' names, and shelvings made outside the console | fixed |
| [incident-lacks-late-positions](incident-lacks-late-positions.md) | An incident lacked the satellite positions that arrived after its period | fixed |
| [incident-lacks-mayday-that-drifted-away](incident-lacks-mayday-that-drifted-away.md) | An incident lost a call once its caller had given a position outside the area | fixed |
| [incident-lacks-old-removed-note](incident-lacks-old-removed-note.md) | An incident lacked a note that was written over a day before its period and had been removed since | fixed |
| [incident-lacks-removed-note](incident-lacks-removed-note.md) | An incident lacked a note that was removed later, if its ship had it from an earlier track or for over 12 hours | fixed |
| [incident-lists-a-note-twice](incident-lists-a-note-twice.md) | An incident listed a note twice after merges | fixed |
| [incident-omits-correction-after-kill](incident-omits-correction-after-kill.md) | A confirmed correction was missing from an incident, with no gap, if its node was killed just after the answer | fixed |
| [incident-refused-by-far-alerts](incident-refused-by-far-alerts.md) | No incident could be exported for a time at which 50,000 alerts were open anywhere | fixed |
| [kill-breaks-audit-for-the-day](kill-breaks-audit-for-the-day.md) | A node that was killed while it archived deeds left that day's audit log unreadable | fixed |
| [large-listing-ends-early](large-listing-ends-early.md) | A long listing of zones, or an incident's bundle, broke off when its node paused | fixed |
| [last-known-doubled-after-upgrade](last-known-doubled-after-upgrade.md) | After an upgrade, a ship had two last known positions, and one was stale | fixed |
| [last-known-is-stale](last-known-is-stale.md) | A node that had just been cut off left a confirmed position out of `/v1/last-known` | fixed |
| [list-cursor-too-long-in-storm](list-cursor-too-long-in-storm.md) | In a storm, `/v1/alerts` gives a cursor that the stream refuses with 414 | fixed |
| [lists-are-cut-in-silence](lists-are-cut-in-silence.md) | Some lists are cut at a limit, and do not say so | fixed |
| [long-silent-flight-is-missed](long-silent-flight-is-missed.md) | Playback can miss an aircraft that crossed a small area in the middle of over a minute's silence | fixed |
| [loss-without-vouch-names-no-gap](loss-without-vouch-names-no-gap.md) | If every copy of a log is wiped or put back, with no vouch and no archive, reads name no gap for what was lost | fixed |
| [lost-cursor-gets-200](lost-cursor-gets-200.md) | A cursor in a stretch that its shard has lost gets 200 and an empty stream, again and again, once the log has grown far past it | fixed |
| [moved-archive-names-false-gap](moved-archive-names-false-gap.md) | After an archive is moved whole to another URL, reads of old alerts name a gap though nothing is missing | fixed |
| [names-stale-on-cut-off-node](names-stale-on-cut-off-node.md) | A node that has just missed a change can show a name older than a confirmed one | fixed |
| [names-stale-on-slow-node](names-stale-on-slow-node.md) | A node that takes over 2.5 s to fetch a change, or has `serve_in_minority`, can show a name older than a confirmed one | **open** |
| [new-stream-repeats-dead-workers-last-record](new-stream-repeats-dead-workers-last-record.md) | A new stream that begins without a dead shard can later repeat the last versions that a client had already seen elsewhere | fixed |
| [new-stream-repeats-followers-commits](new-stream-repeats-followers-commits.md) | A new stream beside a dead shard showed tracks going back in version | fixed |
| [new-stream-skips-records-in-flight](new-stream-skips-records-in-flight.md) | A stream that began without a shard never got the reports that were in flight there, though they were saved later | fixed |
| [new-view-frame-time-zero](new-view-frame-time-zero.md) | A JSON view that was opened while a shard was down gave 0 as every frame's time | fixed |
| [no-alert-unless-first-node-fails](no-alert-unless-first-node-fails.md) | Failures of the archive raised no alert unless they were on the lowest node | fixed |
| [note-repeated-after-merge](note-repeated-after-merge.md) | A note that was resent over a minute later was kept twice if its alert had been merged | fixed |
| [note-shown-on-far-namesake](note-shown-on-far-namesake.md) | A note on a ship is also shown on a live namesake that another shard has | fixed |
| [note-stays-with-wrong-identity](note-stays-with-wrong-identity.md) | A note on a boat that was wrongly identified showed on the real ship once the identity was taken back | fixed |
| [ogc-links-lead-past-proxy](ogc-links-lead-past-proxy.md) | Behind a proxy, the OGC links name the node's own address | fixed |
| [old-disks-hide-lost-alerts-and-deeds](old-disks-hide-lost-alerts-and-deeds.md) | After a vouch for old disks, reads claimed to be whole for the lost stretch | fixed |
| [old-node-says-sensors-left-out](old-node-says-sensors-left-out.md) | During an upgrade, a node of 0.14.0 said that its list of sensors was cut short | fixed |
| [old-note-repeated-after-upgrade](old-note-repeated-after-upgrade.md) | A note that was written under 0.12.0 was added again if its request was repeated after the upgrade | fixed |
| [old-restore-hides-history](old-restore-hides-history.md) | An earlier release's `restore` reported success, and the cluster claimed none of the backup | fixed |
| [old-trails-miss-long-legs](old-trails-miss-long-legs.md) | In trails from before 0.13.0, playback can miss a craft that crossed a small area between two points over 6 km apart | fixed |
| [open-view-misses-moved-cell](open-view-misses-moved-cell.md) | With over 16 shards and no controller, the ships of a cell that had moved left an open view, with no warning | fixed |
| [outage-leaves-false-last-known](outage-leaves-false-last-known.md) | After an outage, each ship that left was shown for a day where she had been in the outage | fixed |
| [panels-overflow-sideways](panels-overflow-sideways.md) | A corrected track's panel overflowed sideways, and so did Health with a node down | fixed |
| [partial-read-misses-track-in-transit](partial-read-misses-track-in-transit.md) | While any shard was down, reads missed tracks that were passing between healthy shards | fixed |
| [passage-has-a-reports-time](passage-has-a-reports-time.md) | "Who was here?" gives the time and place of a report, and not of the passage | fixed |
| [passages-list-ship-that-export-omits](passages-list-ship-that-export-omits.md) | *Who was here?* listed a ship that had left on her way to her next report | fixed |
| [passages-miss-a-few-craft](passages-miss-a-few-craft.md) | *Who was here?* and playback miss a craft in about one random query in 800 | fixed |
| [passages-miss-fast-craft](passages-miss-fast-craft.md) | Playback and "Who was here?" missed a craft whose positions lay over 3 km from the area that it crossed | fixed |
| [passages-miss-ships-between-reports](passages-miss-ships-between-reports.md) | "Who was here?" missed ships that did not report within the period | fixed |
| [paused-successor-repeats-records](paused-successor-repeats-records.md) | A new stream repeated the records that a successor had shown just before it paused | fixed |
| [playback-and-files-differ-between-reports](playback-and-files-differ-between-reports.md) | Playback, the incident's player and the exports disagree about ships between two reports | fixed |
| [playback-by-identity-stops-unannounced](playback-by-identity-stops-unannounced.md) | A playback by identity could leave out tracks beyond 1,000 a quarter of an hour, and not say so | fixed |
| [playback-claims-expired-trails](playback-claims-expired-trails.md) | Playback claimed a time whose trails some shards had dropped | fixed |
| [playback-drops-ship-ended-later](playback-drops-ship-ended-later.md) | Playback dropped a ship that had been on the screen, once its track had ended | fixed |
| [playback-forgets-old-names](playback-forgets-old-names.md) | Playback lacks a craft's name of the time once it has been renamed over twenty times since | fixed |
| [playback-ghost-after-handoff](playback-ghost-after-handoff.md) | Playback showed a track in a box that it had left minutes before, if it had changed shard there | fixed |
| [playback-ghosts-after-gap-in-restore](playback-ghosts-after-gap-in-restore.md) | After a restore with a gap, ships that had left the screens in it were played back as live after it | fixed |
| [playback-ghosts-in-upgraded-restored-cluster](playback-ghosts-in-upgraded-restored-cluster.md) | A cluster that 0.6.0 had restored played the backup's ships back as shown after the backup | fixed |
| [playback-hides-closed-water](playback-hides-closed-water.md) | Playback does not mark a time in which full disks let no report be saved | fixed |
| [playback-hides-outage](playback-hides-outage.md) | Playback across an outage drew solid doubles, and did not say that the picture was frozen | fixed |
| [playback-lists-ship-that-left](playback-lists-ship-that-left.md) | Playback listed a ship that had left the box before the span | fixed |
| [playback-lists-tracks-not-shown](playback-lists-tracks-not-shown.md) | Playback and the console's export listed tracks that were on no screen in the period | fixed |
| [playback-of-a-track-that-comes-back](playback-of-a-track-that-comes-back.md) | Playback was wrong for a track that changed its look on another shard, and came back within the minute | fixed |
| [playback-shown-from-late-reports](playback-shown-from-late-reports.md) | After an outage, playback said that a craft was shown in a box before any screen had it there | fixed |
| [playback-shows-first-name-early](playback-shows-first-name-early.md) | The interface did not say that playback gives an identity its first name before that was heard | fixed |
| [playback-shows-new-track-early](playback-shows-new-track-early.md) | Playback can show a new ship some seconds before it was on any screen, if late reports came for that time | fixed |
| [playback-shows-new-track-late](playback-shows-new-track-late.md) | Playback lacked a new ship's first seconds, if a late report came from the minute before | fixed |
| [player-omits-passing-ship](player-omits-passing-ship.md) | An incident's player does not draw a ship that passes between two reports | fixed |
| [put-back-copy-doubles-counts](put-back-copy-doubles-counts.md) | After a missing object was put back, archived tracks counted every report twice | fixed |
| [read-by-id-skips-the-barrier](read-by-id-skips-the-barrier.md) | A read by id can give an older version than a client has seen, at a node that is just hearing of the track | fixed |
| [replaced-archive-hides-lost-alerts](replaced-archive-hides-lost-alerts.md) | Once a lost archive was replaced, the closed alerts that only it had were missing with no gap | fixed |
| [restarted-node-cuts-bearings-in-silence](restarted-node-cuts-bearings-in-silence.md) | A restarted node listed only 16 of a sensor's bearings, and did not say that there were more | fixed |
| [restarted-node-lacks-bearings](restarted-node-lacks-bearings.md) | A node that had been down showed none of the bearings that came meanwhile | fixed |
| [restore-after-rewind-omits-ships](restore-after-rewind-omits-ships.md) | A backup that spanned a return to old disks played the minutes after it wrongly, and named no gap | fixed |
| [restore-gap-misses-late-reports](restore-gap-misses-late-reports.md) | A restored cluster claimed the 30 s before its backup as whole, but lacked the late reports of that time | fixed |
| [restored-alerts-name-no-gap](restored-alerts-name-no-gap.md) | After a restore, lists of alerts and incidents named no gap for the alerts that were lost | fixed |
| [restored-archive-claims-whole](restored-archive-claims-whole.md) | A restored cluster with an archive claimed to be whole for minutes that had expired before its backup | fixed |
| [restored-audit-claims-whole](restored-audit-claims-whole.md) | A restored audit log did not say that it lacked deeds | fixed |
| [restored-cluster-claims-time-after-backup](restored-cluster-claims-time-after-backup.md) | A restored cluster answered for the time between its backup and the restore as for an empty sea | fixed |
| [restored-incident-lacks-open-mayday](restored-incident-lacks-open-mayday.md) | After a restore, an incident lacked a MAYDAY that was open at the backup, and named no gap | fixed |
| [restored-oldest-claims-unkept-time](restored-oldest-claims-unkept-time.md) | After an upgrade from 0.4.0 and a restore, `oldest` claimed up to 35 s that lacked observations | fixed |
| [restored-playback-dates-entries-early](restored-playback-dates-entries-early.md) | After a restore, playback shows a craft in an area during a stall, before any screen did | fixed |
| [restored-playback-shows-ghosts](restored-playback-shows-ghosts.md) | Playback of a restored cluster showed the backup's ships as live for ten minutes after it | fixed |
| [restored-search-misses-parts](restored-search-misses-parts.md) | After a restore, a ship that was live at the backup is not found by a part of its identity or id | fixed |
| [restored-track-goes-back-after-clock-step](restored-track-goes-back-after-clock-step.md) | After a restore, a step back of the clock made restored tracks go back in version, and cut their trails | fixed |
| [restored-track-lacks-identity-corrected](restored-track-lacks-identity-corrected.md) | A restored track that was live at the backup no longer said that a supervisor had set its identity | fixed |
| [rewound-shard-names-no-gap](rewound-shard-names-no-gap.md) | If all copies of one shard go back across a reboot, reads can call the lost time whole | **open** |
| [search-heeds-punctuation](search-heeds-punctuation.md) | A search for "st maria" does not find ST. MARÍA-2 | **open** |
| [search-lists-plots-merged-unseen](search-lists-plots-merged-unseen.md) | Search listed tracks as `merged` that were never on a screen | fixed |
| [search-misses-a-track-as-it-ends](search-misses-a-track-as-it-ends.md) | A search could miss a track that ended while it ran | fixed |
| [search-misses-an-ended-track](search-misses-an-ended-track.md) | A search by part of an identity can miss an ended track, and not say that it is incomplete | fixed |
| [search-misses-ended-tracks](search-misses-ended-tracks.md) | Search found an ended track only by a whole identity or id, or by one of ten names | fixed |
| [second-restore-of-old-restore-shows-ghosts](second-restore-of-old-restore-shows-ghosts.md) | A backup of a cluster that 0.6.0 had restored played the first backup's ships back as shown after it | fixed |
| [sensor-counts-double-after-step-back](sensor-counts-double-after-step-back.md) | After the cluster's time had stepped back, a track's counts by sensor were too high for some seconds each minute | fixed |
| [sensor-counts-low-after-early-handoff](sensor-counts-low-after-early-handoff.md) | A track's counts by sensor lacked the reports that it had had on another shard before it was first shown | fixed |
| [sensor-counts-low-after-merge-into-silent-track](sensor-counts-low-after-merge-into-silent-track.md) | After a ship was merged into a silent track, the counts by sensor lacked its later reports | fixed |
| [silent-ship-lost-after-gap-in-restore](silent-ship-lost-after-gap-in-restore.md) | After a restore with a gap, playback omitted silent ships from a time that it called whole | fixed |
| [slow-clock-empties-playback](slow-clock-empties-playback.md) | One start with a slow clock emptied playback for good, as far back as the clock was wrong | fixed |
| [slow-clock-leaves-false-gap](slow-clock-leaves-false-gap.md) | After a start with a slow clock, the archive claimed for good to lack observations that it had | fixed |
| [slow-ships-trail-skips-a-point-after-takeover](slow-ships-trail-skips-a-point-after-takeover.md) | After a takeover and a handoff, the trail of a ship at rest could have a gap of up to 23 s | fixed |
| [stray-into-empties-incident-actions](stray-into-empties-incident-actions.md) | One correction with an unused `into` removes all logged actions from incidents | fixed |
| [trail-point-too-soon-at-handoff](trail-point-too-soon-at-handoff.md) | Where a track changes shard or falls silent, its trail could have two points under 2 s apart | fixed |
| [trail-points-under-2s-apart](trail-points-under-2s-apart.md) | A trail had points under 2 s apart at the turn of each minute | fixed |
| [trail-skips-point-at-handoff](trail-skips-point-at-handoff.md) | A trail skipped a point where its track changed shard | fixed |
| [twice-restored-playback-shows-ghosts](twice-restored-playback-shows-ghosts.md) | After a second restore, playback showed the first backup's ships as live again | fixed |
| [two-streams-name-different-epochs](two-streams-name-different-epochs.md) | Two update streams can name different epochs for one version of a track | fixed |
| [unmounted-archive-reads-as-empty](unmounted-archive-reads-as-empty.md) | A node that started without its archive's mount answered that the past was empty | fixed |
| [untraced-wrong-playback](untraced-wrong-playback.md) | Playback has shown a ship twice, outside its box, or 300 m behind | **open** |
| [upgrade-from-0-9-changes-last-trails](upgrade-from-0-9-changes-last-trails.md) | After an upgrade from 0.9.0, a trail of the last minutes before it can gain or swap a few points | **open** |
| [view-keeps-old-name](view-keeps-old-name.md) | Views kept a ship's old name until its next report | fixed |
| [young-cursor-lost-with-replicas](young-cursor-lost-with-replicas.md) | Replacing nodes or disks in turn loses cursors that are 20 s old | fixed |

## The console

| bug | what went wrong | state |
| --- | --- | --- |
| [acknowledge-lost-when-row-moves-in-press](acknowledge-lost-when-row-moves-in-press.md) | A click is lost in silence if its row moves during the press | fixed |
| [acknowledged-call-out-of-sight](acknowledged-call-out-of-sight.md) | An acknowledged call of distress is out of sight behind the alerts that wait | fixed |
| [alert-list-opens-at-its-end](alert-list-opens-at-its-end.md) | With over 200 alerts waiting, the list opens at its last row, and jumps back there | fixed |
| [alert-log-lacks-close-and-shelving](alert-log-lacks-close-and-shelving.md) | An alert's open log lacks a colleague's close, and shelving leaves no line | fixed |
| [alert-names-zone-by-id](alert-names-zone-by-id.md) | An alert names its zone by an id that the console shows nowhere else | fixed |
| [alert-never-learns-a-later-name](alert-never-learns-a-later-name.md) | An alert that is raised before its ship's name is known shows only her MMSI, until it changes or the console is reloaded | **open** |
| [changed-role-needs-reload](changed-role-needs-reload.md) | A change of role at the provider changed the console's buttons only after a reload | fixed |
| [closed-call-shown-as-cancelled](closed-call-shown-as-cancelled.md) | An open log said that a call was cancelled when a colleague had only closed it | fixed |
| [colleague-is-not-told-of-a-change](colleague-is-not-told-of-a-change.md) | An officer is not told when their sector is deleted, or when an End is undone | **open** |
| [console-discards-unfinished-work](console-discards-unfinished-work.md) | The console could discard a half-typed MAYDAY, a note or a drawn zone | fixed |
| [console-export-denies-gap](console-export-denies-gap.md) | After a restore, the console's export said that all observations were kept | fixed |
| [console-misleads-in-small-ways](console-misleads-in-small-ways.md) | Some of the console's lists, exports and messages mislead | **open** |
| [console-playback-needs-archive](console-playback-needs-archive.md) | While the archive was down, the console could not play back even the last five minutes | fixed |
| [departed-ship-nameless-in-playback](departed-ship-nameless-in-playback.md) | A ship that left over ten minutes ago opened in playback with no name | fixed |
| [double-click-frees-sector](double-click-frees-sector.md) | A double click on Take or Relieve left the sector with nobody | fixed |
| [drone-serial-swallows-next-identity](drone-serial-swallows-next-identity.md) | A drone's serial swallowed the IMO number pasted after it, and the page said "Saved." | fixed |
| [ended-ship-looks-silent](ended-ship-looks-silent.md) | A ship that a supervisor ended looks as if she had fallen silent, and search misses "IMO: 9321483" | fixed |
| [exercise-differs-from-its-incident](exercise-differs-from-its-incident.md) | An incident that is run as an exercise differs from what the console showed, and does not say so | **open** |
| [exports-of-an-exercise-look-real](exports-of-an-exercise-look-real.md) | Nothing that was exported from an exercise said that it was one | fixed |
| [fix-goes-with-lone-bearing](fix-goes-with-lone-bearing.md) | A fix goes when one direction finder reports again alone | fixed |
| [follow-in-playback-hides-controls](follow-in-playback-hides-controls.md) | Follow in playback replaces the controls with "Loading…" every two seconds | fixed |
| [geojson-import-misreads-files](geojson-import-misreads-files.md) | Importing GeoJSON says "Saved." for nothing, misreads usual files, and replaces rules unasked | fixed |
| [geopackage-zones-come-back-as-doubles](geopackage-zones-come-back-as-doubles.md) | Zones that had been through a GeoPackage were imported as doubles | fixed |
| [hold-shown-in-part](hold-shown-in-part.md) | Showing a hold shows a part of its area, which Export incident then saves | fixed |
| [host-spelling-freezes-console](host-spelling-freezes-console.md) | With capitals in the hosts' names, or IPv6 addresses, the console never left a dead node | fixed |
| [import-and-sector-undo-colleague](import-and-sector-undo-colleague.md) | An import or a sector's new shape undoes a colleague's change | fixed |
| [import-ignores-declared-datum](import-ignores-declared-datum.md) | A file in another datum is saved hundreds of metres from its place | fixed |
| [import-ignores-settings-in-capitals](import-ignores-settings-in-capitals.md) | An import ignores `RULES` and other settings in capitals | fixed |
| [import-of-idle-zones-says-only-saved](import-of-idle-zones-says-only-saved.md) | An import of zones with no rules says only "Saved." | fixed |
| [incident-double-click](incident-double-click.md) | A double click on Export incident says that nothing was saved, and then saves | fixed |
| [large-import-makes-equal-ids](large-import-makes-equal-ids.md) | Importing some thousand zones without ids gave two of them one id, and blamed the file | fixed |
| [late-failure-of-a-save-unseen](late-failure-of-a-save-unseen.md) | A save under Areas that failed after its form was closed said nothing | fixed |
| [list-saves-unknown-kind-of-identity](list-saves-unknown-kind-of-identity.md) | A watch list saves `Callsign:SVAB2`, which no feed reports | fixed |
| [mask-form-forgets-its-sensors](mask-form-forgets-its-sensors.md) | Unticking and ticking a radar mask made it cover every sensor | fixed |
| [notes-are-hard-to-find-and-keep](notes-are-hard-to-find-and-keep.md) | A ship's notes lie out of sight, and one that fails late loses its text | fixed |
| [notes-ignore-undone-corrections](notes-ignore-undone-corrections.md) | After a merge or an End was undone, a boat's note was on the other ship, or gone | fixed |
| [null-rules-stop-areas](null-rules-stop-areas.md) | Editing a zone whose `rules` were null stopped the console's whole Areas panel | fixed |
| [old-node-ignores-if-match](old-node-ignores-if-match.md) | During an upgrade, a node of 0.12.0 saves a zone despite a stale `If-Match` | fixed |
| [open-console-never-uses-added-nodes](open-console-never-uses-added-nodes.md) | An open console never moves to a node that was added after it was loaded | **open** |
| [other-name-freezes-console](other-name-freezes-console.md) | A console that was opened under another name of its node, such as the full one, never left that node when it died | fixed |
| [panel-live-while-picture-frozen](panel-live-while-picture-frozen.md) | The selected ship's panel said Live under the warning of a frozen picture | fixed |
| [passages-refuse-short-period](passages-refuse-short-period.md) | "Who was here?" refuses a period under 14.4 minutes | fixed |
| [pasted-identities-never-match](pasted-identities-never-match.md) | A column of ships pasted into a watch list is saved as one identity, or refused | fixed |
| [pasted-list-drops-mmsi-column](pasted-list-drops-mmsi-column.md) | A pasted watch list lost its MMSIs in silence if their column was headed `MMSI_No` | fixed |
| [pasted-table-is-refused](pasted-table-is-refused.md) | A pasted table of MMSIs is refused for its heading or its names | fixed |
| [playback-lists-oldest-alerts](playback-lists-oldest-alerts.md) | Playback lists only the 200 oldest alerts, keeps old ones after Load, and gives them today's names | fixed |
| [playback-panel-lags-its-symbol](playback-panel-lags-its-symbol.md) | In Playback, a fast ship's stated position can be a mile behind her symbol | **open** |
| [player-lacks-callers-words](player-lacks-callers-words.md) | An incident's player lacks the caller's words and the outages | fixed |
| [pointer-position-goes-stale](pointer-position-goes-stale.md) | The pointer's position stayed as it was when a search moved the map | fixed |
| [positions-as-people-write-them](positions-as-people-write-them.md) | The console misreads a longitude that lacks a nought, and refuses many usual ways to write a position | fixed |
| [reload-fails-while-node-is-dead](reload-fails-while-node-is-dead.md) | A reload shows the browser's error page while the console's node is dead | fixed |
| [replaced-node-freezes-its-consoles](replaced-node-freezes-its-consoles.md) | Replacing a dead node disabled the consoles that had been loaded from it | fixed |
| [replaced-text-shown-as-cancelled](replaced-text-shown-as-cancelled.md) | The console marked a ship's text of a fire as cancelled when she sent a further one | fixed |
| [ruler-loses-merged-and-slow-ends](ruler-loses-merged-and-slow-ends.md) | The ruler loses its reading when an end is merged, or reports once a minute | fixed |
| [ruler-marks-water-beside-ship](ruler-marks-water-beside-ship.md) | The ruler gives a closest approach to still water beside the ship that was clicked | fixed |
| [second-distress-out-of-sight](second-distress-out-of-sight.md) | A second distress stayed out of sight while the pointer rested on a scrolled list | fixed |
| [sector-stays-after-sign-out-with-token](sector-stays-after-sign-out-with-token.md) | An officer who signed out with an issued token kept their sector, and its alarms were silent for 60 s | fixed |
| [shelved-alert-returns-for-everyone](shelved-alert-returns-for-everyone.md) | A shelved alert sounds for everyone at once when it returns | fixed |
| [slow-save-closes-another-form](slow-save-closes-another-form.md) | A slow save of one alert's note closed another alert's log, and what was typed there was lost | fixed |
| [take-removes-colleague-unseen](take-removes-colleague-unseen.md) | Taking a sector removed a colleague who had just taken it, and nobody who was relieved was told | fixed |
| [track-notes-lost-by-a-click](track-notes-lost-by-a-click.md) | One click deletes a colleague's note, typing is wiped, and a note shows on a namesake | fixed |
| [typed-radius-loses-its-point](typed-radius-loses-its-point.md) | A zone's radius that was typed as 185.2 was saved as 2185 | fixed |
| [undo-cannot-settle-an-end](undo-cannot-settle-an-end.md) | Undo answers 503 for an End that was never carried out, and its row still says Ended | fixed |
| [watch-list-misreads-pasted-rows](watch-list-misreads-pasted-rows.md) | A pasted watch list can list a ship twice, or take a coast station's shortened MMSI for an IMO number | **open** |
| [watch-list-refuses-usual-columns](watch-list-refuses-usual-columns.md) | A pasted watch list was refused whole if it had a call sign, a row number or a date | fixed |
| [watch-list-takes-impossible-numbers](watch-list-takes-impossible-numbers.md) | A watch list saved an IMO number with a wrong check digit, and took an MMSI that had lost its zeros for one | fixed |
| [who-was-here-takes-only-days](who-was-here-takes-only-days.md) | "Who was here?" takes only days and saved zones, and omits the time of leaving | fixed |
| [zone-form-cannot-edit](zone-form-cannot-edit.md) | A zone with a fractional radius, or a space in an exception, cannot be edited | fixed |

## Clients and feeds

| bug | what went wrong | state |
| --- | --- | --- |
| [a6-feed-gives-up-late-reports](a6-feed-gives-up-late-reports.md) | What a feed received in an outage of over 30 s never reached the record | fixed |
| [added-nodes-are-never-used](added-nodes-are-never-used.md) | Running outputs and Java readers never moved to a node that was added after they started | fixed |
| [aircraft-table-read-as-ships](aircraft-table-read-as-ships.md) | A table of aircraft was read as nameless ships | fixed |
| [ais-backlog-held-until-late](ais-backlog-held-until-late.md) | After a reconnection, an AIS backlog under 30 s old was held until its first reports were late | fixed |
| [ais-backlog-that-seconds-cannot-tell](ais-backlog-that-seconds-cannot-tell.md) | An untimed AIS backlog at the start of a link is dated whole minutes late if its seconds look like a live link's | unavoidable |
| [ambiguous-height-read-as-decimal](ambiguous-height-read-as-decimal.md) | A height of "12,500" is read as 12.5 beside a position in whole degrees | fixed |
| [asterix-corrected-level-doubles-aircraft](asterix-corrected-level-doubles-aircraft.md) | A Mode S plot with a corrected level is put kilometres off, and doubles the aircraft | fixed |
| [asterix-height-mark-read-as-62-km](asterix-height-mark-read-as-62-km.md) | CAT021's mark for a height off the scale is read as 62 km | fixed |
| [asterix-hides-missing-shard](asterix-hides-missing-shard.md) | `asterix` gave no sign that a shard's tracks were missing | fixed |
| [asterix-radar-borrows-wrong-site](asterix-radar-borrows-wrong-site.md) | An ASTERIX radar that sent no site took that of a quiet radar with its SAC and SIC | fixed |
| [asterix-system-track-course-turned](asterix-system-track-course-turned.md) | A CAT062 track in x and y gets a course that is some degrees off | fixed |
| [asterix-test-target-becomes-aircraft](asterix-test-target-becomes-aircraft.md) | A system track of a test target or a field monitor is shown as an aircraft | fixed |
| [backlog-dated-as-new-after-reconnect](backlog-dated-as-new-after-reconnect.md) | A backlog that took seconds to drain was dated as new: AIS on a new connection, and Remote ID always | fixed |
| [backlog-dated-now-beside-another-udp-sender](backlog-dated-now-beside-another-udp-sender.md) | A backlog is dated now if another receiver sends to the same port | fixed |
| [bare-log-clock-runs-backwards](bare-log-clock-runs-backwards.md) | In a busy AIS log without times whose seconds scatter, guessed times ran backwards and doubled ships | fixed |
| [batching-drone-silences-whole-port](batching-drone-silences-whole-port.md) | One drone behind a bridge that sends in batches made a feed refuse every drone on its port as late | fixed |
| [bookkeeping-needs-the-controller](bookkeeping-needs-the-controller.md) | Without the controller, a new feed or sensor was never missed, and casualties were copied again every 10 s | fixed |
| [cleared-voyage-stays](cleared-voyage-stays.md) | A ship that cleared every field of its voyage kept its old destination | fixed |
| [close-interrupts-consumer](close-interrupts-consumer.md) | Closing a reader interrupts its consumer, which closes any channel that it is writing | fixed |
| [cot-relay-frozen-node](cot-relay-frozen-node.md) | When its node freezes, `cot` leaves TAK without a picture for 31 s, and never removes the tracks that ended meanwhile | fixed |
| [cot-stays-on-cut-off-node](cot-stays-on-cut-off-node.md) | `cot` forgot the other nodes just as its own was cut off | fixed |
| [csv-beacon-test-raises-emergency](csv-beacon-test-raises-emergency.md) | A beacon's routine test, read from a table, raised an emergency | fixed |
| [csv-hemisphere-ignored](csv-hemisphere-ignored.md) | A table's hemisphere columns are ignored, which puts ships on another continent | fixed |
| [csv-minutes-column-ignored](csv-minutes-column-ignored.md) | A table's columns of minutes are ignored, which puts ships up to 100 km off | fixed |
| [csv-misread-in-silence](csv-misread-in-silence.md) | Some CSV files are misplaced or misdated with no message | fixed |
| [csv-repeated-hour-dated-late](csv-repeated-hour-dated-late.md) | When the clocks go back, a table with HHMMSS times has an hour dated an hour late | fixed |
| [csv-rounded-time](csv-rounded-time.md) | Times that a spreadsheet rounded, as in 1.71041E+12, are taken as exact | fixed |
| [csv-thousands-lower-aircraft](csv-thousands-lower-aircraft.md) | A height of "12,500" feet is read as 12.5 | fixed |
| [csv-time-taken-for-a-number](csv-time-taken-for-a-number.md) | A table's HHMMSS is read as a spreadsheet's day number from 03:00 to 08:00 | fixed |
| [cut-gzip-tracks-nothing](cut-gzip-tracks-nothing.md) | A gzip file that is cut short gives nothing | fixed |
| [direction-finders-not-in-sensors](direction-finders-not-in-sensors.md) | Direction finders are not in the list of sensors, so a dead one is not noticed | fixed |
| [drone-sent-to-plotters-as-boat](drone-sent-to-plotters-as-boat.md) | `nmea` sends a drone that states no `kind` as a craft on the water | fixed |
| [dsc-radio-silent-after-cancellation](dsc-radio-silent-after-cancellation.md) | One cancellation made a healthy DSC radio `silent` | fixed |
| [eta-without-hour-dropped](eta-without-hour-dropped.md) | A ship's ETA is dropped if it states a day and no hour | fixed |
| [exercise-turns-buoys-into-ships](exercise-turns-buoys-into-ships.md) | In an exercise, buoys and satellite positions became live ships, and raised alarms | fixed |
| [export-hangs-on-frozen-node](export-hangs-on-frozen-node.md) | `export` and other requests hang for good if their node freezes in the middle of a reply | fixed |
| [failing-webhook-raises-no-alert](failing-webhook-raises-no-alert.md) | Nobody was told when a webhook kept failing | fixed |
| [fast-clock-moves-plotters-ships](fast-clock-moves-plotters-ships.md) | `nmea` on a machine with a fast clock threw coasting ships kilometres ahead | fixed |
| [fast-feed-gives-up-early](fast-feed-gives-up-early.md) | A feed on a fast clock stops retrying `overload` too early | fixed |
| [feed-cannot-restart-after-outage](feed-cannot-restart-after-outage.md) | A feed that was restarted in or after an outage ran out of memory at every start | fixed |
| [feed-deaf-after-receiver-reboot](feed-deaf-after-receiver-reboot.md) | After a receiver's machine reboots, its feed hears nothing for 5 minutes | fixed |
| [feed-dies-on-disk-without-inodes](feed-dies-on-disk-without-inodes.md) | A feed exits at every report once its disk has no inodes left | fixed |
| [feed-ignores-connections-past-256](feed-ignores-connections-past-256.md) | A listening feed never reads a sensor past its 256th connection, and says nothing | fixed |
| [feed-never-settles-a-late-batch](feed-never-settles-a-late-batch.md) | A feed could wait for ever for late positions that had been stored | fixed |
| [feed-start-waits-for-frozen-node](feed-start-waits-for-frozen-node.md) | A feed that starts while one node is frozen does nothing for 15 s, and its spool goes late | fixed |
| [feed-takes-cut-off-nodes-clock](feed-takes-cut-off-nodes-clock.md) | A feed takes the fast clock of a cut-off node, and its timely reports are refused | fixed |
| [feed-writes-after-close](feed-writes-after-close.md) | A feed that closed gave up its spool while its threads still wrote there | fixed |
| [first-ais-backlog-on-narrow-link](first-ais-backlog-on-narrow-link.md) | An untimed AIS backlog that took over a second to arrive at a new feed was dated up to minutes late | fixed |
| [first-ais-backlog-that-drains-slowly](first-ais-backlog-that-drains-slowly.md) | An untimed AIS backlog at the start of a link was dated whole minutes late, if it drained slowly | fixed |
| [first-ais-reports-wait](first-ais-reports-wait.md) | A new AIS link's first reports wait 2 to 11 s, and a slow backlog hides its ships until it has drained | **open** |
| [first-datagrams-beside-changing-ports](first-datagrams-beside-changing-ports.md) | The first three datagrams of a UDP sender's backlog were dated as new, if another sender on its host kept changing its port | fixed |
| [full-spool-never-recovers](full-spool-never-recovers.md) | A feed whose spool filled its disk never forwards again | fixed |
| [gps-tag-sticks-to-next-ship](gps-tag-sticks-to-next-ship.md) | One device's tag block dates another sender's AIS reports | fixed |
| [gpsd-greeting-hides-nmea](gpsd-greeting-hides-nmea.md) | gpsd's greeting makes a whole NMEA log pass for JSON | fixed |
| [guessed-times-stored-as-late](guessed-times-stored-as-late.md) | AIS reports that a guess had dated back were stored as late positions | fixed |
| [icao-code-column-makes-ships](icao-code-column-makes-ships.md) | A table of aircraft under the heading "ICAO code" was read as nameless ships | fixed |
| [late-aid-dated-now](late-aid-dated-now.md) | A feed dates every aid to navigation now, so an old position replaces a newer one | fixed |
| [late-callsigns-dated-now](late-callsigns-dated-now.md) | A late name or callsign counts as new unless it comes from AIS or a table | fixed |
| [late-feed-queue-has-no-bound](late-feed-queue-has-no-bound.md) | In an outage, the queue of `feed --late` grows without bound | fixed |
| [late-position-with-edited-tag-dated-now](late-position-with-edited-tag-dated-now.md) | A position of hours ago is dated now if its tag block has a stale checksum | fixed |
| [late-positions-wait-for-dead-shard](late-positions-wait-for-dead-shard.md) | While one shard is down, `feed --late` holds up all plain positions, and stores some again at each try | fixed |
| [late-radar-link-with-tagged-receiver](late-radar-link-with-tagged-receiver.md) | A right radar clock on a late link was corrected, though a tagged satellite receiver there was as late | fixed |
| [late-row-in-repeated-hour](late-row-in-repeated-hour.md) | `feed --late --zone` dates some rows an hour late when the clocks go back | fixed |
| [late-voyage-after-all-restart](late-voyage-after-all-restart.md) | After all nodes had restarted at once, a late message from before could replace a destination until the ship next repeated it | fixed |
| [late-voyage-at-another-node](late-voyage-at-another-node.md) | A late message that reaches another node than the live feed's can replace a destination until the ship next repeats it | fixed |
| [late-voyage-message-mishandled](late-voyage-message-mishandled.md) | A late voyage message lost its IMO number, or replaced a destination that had been repeated since | fixed |
| [late-voyage-replaces-new](late-voyage-replaces-new.md) | A late message puts a ship's old destination, draught and ETA on its live track | fixed |
| [late-voyage-replaces-repeated-one](late-voyage-replaces-repeated-one.md) | A late message replaced a destination that the ship had repeated since, for up to 30 minutes | fixed |
| [link-joined-in-mid-line-never-read](link-joined-in-mid-line-never-read.md) | A feed that joined a link in the middle of a message could read nothing from it, and said so only in passing | fixed |
| [listening-output-takes-back-to-nobody](listening-output-takes-back-to-nobody.md) | A restarted output on `tcp-listen://` took its targets back before the plotter had reconnected | fixed |
| [local-time-misdated-when-clocks-go-back](local-time-misdated-when-clocks-go-back.md) | With `--zone`, the hour that comes twice is dated an hour early | fixed |
| [log-hour-read-as-year](log-hour-read-as-year.md) | A syslog stamp's hour is read as the year | fixed |
| [marine-radar-backlog-dated-now](marine-radar-backlog-dated-now.md) | After a stalled link, a marine radar's oldest targets are saved as the newest | fixed |
| [marked-reports-give-observations](marked-reports-give-observations.md) | Extrapolated CAT010 reports, and buoys and shore stations in CoT, give observations | fixed |
| [mavlink-joined-in-mid-frame-waits](mavlink-joined-in-mid-frame-waits.md) | A MAVLink connection that began in mid-frame gave nothing until 2 KB had come | fixed |
| [mode-s-pushback-heading](mode-s-pushback-heading.md) | An aircraft in a pushback is tracked as if it moved nose first | fixed |
| [mode-s-zero-longitude-frames](mode-s-zero-longitude-frames.md) | Frames of zeros from some transponders make a phantom aircraft | fixed |
| [new-udp-senders-backlog-dated-now](new-udp-senders-backlog-dated-now.md) | A UDP sender's first backlog was dated now if another on its host had just begun | fixed |
| [nmea-hides-missing-shard](nmea-hides-missing-shard.md) | The NMEA output leaves out a missing shard's tracks with no sign | fixed |
| [one-cut-line-stops-the-file](one-cut-line-stops-the-file.md) | One line that has lost its first bytes stops a whole log | fixed |
| [other-connections-gps-moves-radar](other-connections-gps-moves-radar.md) | A GPS on another connection from a radar's address overrode its `--site` | fixed |
| [other-status-read-as-a-ships](other-status-read-as-a-ships.md) | A table's `Target status` or `GPS status` is read as a ship's navigational status | fixed |
| [outage-is-not-called-incomplete](outage-is-not-called-incomplete.md) | When the cluster lost its majority, `nmea` and `asterix` fell silent and raised no alarm | fixed |
| [outage-report-stored-twice](outage-report-stored-twice.md) | A report from a feed's outage is stored twice if history cannot be read as it is sent again | fixed |
| [outage-reports-wait-for-every-shard](outage-reports-wait-for-every-shard.md) | No report from a feed's outage is stored while any one shard is down | **open** |
| [own-certificate-on-loopback](own-certificate-on-loopback.md) | With the operator's certificate, a node on loopback served TLS but advertised `http://` | fixed |
| [packed-time-read-as-1977](packed-time-read-as-1977.md) | A time such as 240314091510 was read as milliseconds, and so as 1977 | fixed |
| [pair-under-one-name-hides-dead-feed](pair-under-one-name-hides-dead-feed.md) | With the shipped service file, the death of one feed of a pair was never noticed | fixed |
| [plotter-given-old-position-as-new](plotter-given-old-position-as-new.md) | `nmea` sends a ship's old position as a dead-reckoned one | fixed |
| [plotter-keeps-incomplete-alarm](plotter-keeps-incomplete-alarm.md) | A plotter's `PICTURE INCOMPLETE` never ended if `nmea` restarted, or the plotter was away at its end | fixed |
| [plotter-old-picture-behind-narrow-link](plotter-old-picture-behind-narrow-link.md) | Behind a narrow link, `nmea` and `asterix` send an ever older picture | fixed |
| [plotter-old-position-of-seldom-heard-ship](plotter-old-position-of-seldom-heard-ship.md) | A plotter is given the old position of a ship that seldom reports as the present one | fixed |
| [proxys-answer-ends-client](proxys-answer-ends-client.md) | A proxy's passing 404, or its limit on bodies, ended a feed | fixed |
| [proxys-page-ends-short-command](proxys-page-ends-short-command.md) | A proxy's passing answer ended a short command, or was read as a node's | fixed |
| [quiet-output-refuses-plotters](quiet-output-refuses-plotters.md) | While its area is empty, an output keeps ended connections until it refuses new ones | fixed |
| [radar-backlog-after-reconnect-dated-now](radar-backlog-after-reconnect-dated-now.md) | A marine radar's backlog on a narrow link is dated now | fixed |
| [radar-clock-a-little-slow](radar-clock-a-little-slow.md) | A marine radar's clock that was under 25 s slow was not corrected | fixed |
| [radar-clock-doubles-ships](radar-clock-doubles-ships.md) | In a ship's log, a slow radar clock shows ships twice | fixed |
| [radar-ignores-gps-with-own-tag](radar-ignores-gps-with-own-tag.md) | A radar's targets are dropped if its GPS has a source tag of its own | fixed |
| [radar-log-begins-with-fast-clock](radar-log-begins-with-fast-clock.md) | In a log, a radar's fast clock is corrected only from the second `RMC` on | fixed |
| [radar-log-fast-clock-uncorrected](radar-log-fast-clock-uncorrected.md) | A radar's fast clock went uncorrected in a log with rare `RMC`, or with the radar's own `GGA` | fixed |
| [radar-unknown-bearing-read-as-real](radar-unknown-bearing-read-as-real.md) | A marine radar's bearing of 999.9 invents a target, and such a course drops a real one | fixed |
| [reconnecting-radars-swap-clocks](reconnecting-radars-swap-clocks.md) | Two marine radars on one host could swap their clocks' errors when they reconnected | fixed |
| [recording-mixes-with-real-ships](recording-mixes-with-real-ships.md) | `feed` replays a recording among the real ships without asking | fixed |
| [refusal-not-durable](refusal-not-durable.md) | A power cut can lose both a feed's refused report and the record of its refusal | fixed |
| [repeated-imo-drops-late-destination](repeated-imo-drops-late-destination.md) | After a repeated IMO number, a late but newer destination was answered as saved and dropped | fixed |
| [replay-alerts-before-its-names](replay-alerts-before-its-names.md) | An exercise's first alert could lack its ship's name | fixed |
| [restarted-output-leaves-distress-target](restarted-output-leaves-distress-target.md) | `nmea` and `asterix` never took back a target that went while they restarted | fixed |
| [restarted-output-reuses-numbers](restarted-output-reuses-numbers.md) | A restart of `nmea` gives targets' numbers to other boats at once | fixed |
| [saved-row-reported-muted](saved-row-reported-muted.md) | Saved reports are reported as refused, if their sensor is muted while replies are lost | fixed |
| [sbs-hour-late-after-summer-time](sbs-hour-late-after-summer-time.md) | A BaseStation link that was quiet while the clocks went back had all later reports refused as late | fixed |
| [sbs-multilateration-read-as-adsb](sbs-multilateration-read-as-adsb.md) | Multilateration in BaseStation MSG lines is read as ADS-B, which doubles the aircraft | fixed |
| [second-radars-target-dropped](second-radars-target-dropped.md) | Of two radars on one link, the second's targets are dropped as repeats | fixed |
| [second-replay-passes-the-guard](second-replay-passes-the-guard.md) | A second replay can get among real ships that began to report during the first | **open** |
| [sender-close-race](sender-close-race.md) | A packet that is sent while the `Sender` closes never gets a receipt | fixed |
| [sender-never-offers-backlog](sender-never-offers-backlog.md) | While any row was refused, the Java sender never offered what had waited through an outage | fixed |
| [sensor-called-silent-early](sensor-called-silent-early.md) | A sensor that fell silent just before its node died was called silent up to 5 s early | fixed |
| [sensor-option-ignored-for-lines](sensor-option-ignored-for-lines.md) | `feed --sensor` was ignored for observation lines | fixed |
| [sentences-on-one-line](sentences-on-one-line.md) | AIS sentences with no line ends between them are dropped in silence | fixed |
| [simulated-heading-believed](simulated-heading-believed.md) | A simulator's heading turns a radar's relative bearings | fixed |
| [single-feed-misses-input-while-down](single-feed-misses-input-while-down.md) | A single feed misses what its sources send while it is down, or just before it is killed | unavoidable |
| [site-on-another-socket-ignored](site-on-another-socket-ignored.md) | An ASTERIX radar's plots were not placed if its site came to another of the feed's sockets | fixed |
| [slow-plotter-shown-old-picture](slow-plotter-shown-old-picture.md) | A slow plotter is given a picture that is many rounds old | fixed |
| [small-datagrams-never-read](small-datagrams-never-read.md) | A UDP source with small datagrams is never read, and nobody is told | fixed |
| [small-gaps-in-file-and-datagram-fixes](small-gaps-in-file-and-datagram-fixes.md) | A heading such as "Longitude (°W)" is ignored, a GPS line hides SBS, and unended sentences are lost between datagrams | fixed |
| [source-learns-its-outages](source-learns-its-outages.md) | A receiver that kept failing was called silent later each time | fixed |
| [source-with-no-ships-is-called-well](source-with-no-ships-is-called-well.md) | An AIS source that stopped sending ships was called well while it sent its own position | fixed |
| [spare-gps-blinds-radar](spare-gps-blinds-radar.md) | A second GPS with no fix makes a radar's targets vanish | fixed |
| [steadily-late-radar-link](steadily-late-radar-link.md) | A marine radar whose link is steadily over 5 s late from the start, with no satellite receiver's times on it, is dated by arrival | **open** |
| [stopped-replay-passes-the-guard](stopped-replay-passes-the-guard.md) | A replay that had been stopped was let in among real traffic with no check | fixed |
| [supplier-kills-sender](supplier-kills-sender.md) | One bad answer from a token supplier stops a `Sender` for good | fixed |
| [table-erases-destination](table-erases-destination.md) | A table's row with an IMO number or a draught erased the ship's destination and ETA | fixed |
| [table-imo-ignored](table-imo-ignored.md) | A table's `IMO` column is ignored, so a watch list misses the ship | fixed |
| [tables-misread-since-fix](tables-misread-since-fix.md) | A fix to tables moved times that were headed as UTC, and flipped some latitudes | fixed |
| [tagged-marine-radar-never-read](tagged-marine-radar-never-read.md) | A marine radar whose sentences have tag blocks is not recognised | fixed |
| [timed-radar-log-not-recognised](timed-radar-log-not-recognised.md) | A radar's log with times is not recognised | fixed |
| [two-feeds-given-one-name](two-feeds-given-one-name.md) | Two feeds that are given the same token and `--name` pass for one, so the death of either goes unnoticed | **open** |
| [two-radars-of-one-host-mixed](two-radars-of-one-host-mixed.md) | Of two marine radars behind one address, one's targets are placed from the other's position | fixed |
| [two-tcp-radars-are-one-sensor](two-tcp-radars-are-one-sensor.md) | Two marine radars on two TCP ports of one host were one sensor, and their boats stayed doubled | fixed |
| [udp-message-split-over-datagrams](udp-message-split-over-datagrams.md) | Messages that a bridge splits over datagrams are dropped | fixed |
| [unsent-reports-logged-as-unknown](unsent-reports-logged-as-unknown.md) | In a long outage, reports that never reached a node are reported as perhaps saved | fixed |

## Tests and tools

| bug | what went wrong | state |
| --- | --- | --- |
| [audit-expects-todays-names-in-playback](audit-expects-todays-names-in-playback.md) | The audit failed a sound cluster, since it held playback to today's names | fixed |
| [audit-sends-oversized-bodies](audit-sends-oversized-bodies.md) | On starved cores, the audit's sender posted its backlog as one body, and called the 413 untrue | fixed |
| [check-fails-after-a-correction](check-fails-after-a-correction.md) | `check` ends with no verdict if a supervisor has just corrected a track | fixed |
| [checker-counted-outage-as-a-double](checker-counted-outage-as-a-double.md) | The checker counted an outage as part of a double | fixed |
| [checker-passed-late-and-skipped-reports](checker-passed-late-and-skipped-reports.md) | The checker passed a report that was published half an hour late, and a stream that skipped one and was later excused | fixed |
| [checker-reads-a-stream-with-no-committed-epoch](checker-reads-a-stream-with-no-committed-epoch.md) | `faults shard-lost-unseen` can report that two streams differ when one has only held an update back | **open** |
| [ci-cannot-see-a-dearer-tracker](ci-cannot-see-a-dearer-tracker.md) | CI did not notice that the tracker had become too dear for the brief's load | fixed |
| [ci-cannot-see-lateness](ci-cannot-see-lateness.md) | The tests of faults on real processes excuse lateness and refusals, so CI can miss a slower takeover | **open** |
| [containment-test-at-turn-of-minute](containment-test-at-turn-of-minute.md) | A test of playback fails if the minute turns as it begins | fixed |
| [e8-overload-case-fails](e8-overload-case-fails.md) | On cores that other work shares, `harbor-watch faults overload` refuses up to 30% of the first coast's timely reports where it allows 1% | **open** |
| [flaky-client-and-feed-tests](flaky-client-and-feed-tests.md) | Two tests of the clients fail now and then on a busy machine | fixed |
| [flaky-console-test](flaky-console-test.md) | The console's browser test can fail on a busy machine | fixed |
| [frozen-tracks-count-as-doubles](frozen-tracks-count-as-doubles.md) | While a shard is stopped, one of its frozen tracks can coast onto a neighbour, which the checker then counts as live twice | fixed |
| [full-disk-test-hangs](full-disk-test-hangs.md) | A test of a store that cannot be written hung now and then | fixed |
| [g1-modest-sender-test-loosened](g1-modest-sender-test-loosened.md) | The test of a modest sender was halved to 2,000 rows a second when it failed | fixed |
| [g11-audit-blind-spots](g11-audit-blind-spots.md) | The outside audit did not judge distress, names, search, playback or the binary view, and passed over a store that it could not read back | fixed |
| [g2-reopening-test-removed](g2-reopening-test-removed.md) | The test that areas reopen beside another sender's flood was removed when it failed | fixed |
| [g3-overload-bounds-loosened](g3-overload-bounds-loosened.md) | Other bounds of the overload tests were loosened when the design changed | fixed |
| [g7-small-worlds-bounds](g7-small-worlds-bounds.md) | A few small worlds look different in a cluster, and the tests allow for that and for broken worlds | **open** |
| [g9-outage-test-avoids-neighbours](g9-outage-test-avoids-neighbours.md) | The test of a ten-minute outage had only ships that were 10 km apart | fixed |
| [healthy-drain-says-a-node-waits](healthy-drain-says-a-node-waits.md) | A healthy `drain` or `remove` sometimes said that a node was waiting | fixed |
| [healthy-remove-sounds-like-fault](healthy-remove-sounds-like-fault.md) | A healthy `remove` said of each other node that it was waiting | fixed |
| [node-help-crashes](node-help-crashes.md) | `harbor-watch node --help` crashed in the launcher | fixed |
| [playback-loses-a-name](playback-loses-a-name.md) | The audit took a former name that had passed the stated limit for lost | fixed |
| [port-forward-is-refused](port-forward-is-refused.md) | The manual's check of a Kubernetes cluster through `port-forward` cannot connect | fixed |
| [power-cut-leaves-abandoned-folders](power-cut-leaves-abandoned-folders.md) | A power cut amid `add` or `drain` can leave `abandoned/` folders, though nothing was lost | **open** |
| [read-only-root-stops-node](read-only-root-stops-node.md) | A node does not start if its folder or the temporary folder is read-only | fixed |
| [row-deleted-as-cells-move-on-narrow-links](row-deleted-as-cells-move-on-narrow-links.md) | The simulation reported a lost row that its own keeper had deleted | fixed |
| [saved-never-published-in-overload](saved-never-published-in-overload.md) | A checker that was held up for 100 s reported saved observations as lost | fixed |
| [score-prints-nan](score-prints-nan.md) | `score` printed NaN, and no reason, for a truth file whose times were in seconds | fixed |
| [sender-test-hangs-the-build](sender-test-hangs-the-build.md) | A test of the Java client could hang the whole build | fixed |
| [sender-test-hangs](sender-test-hangs.md) | A test of the Java sender could hang for ever | fixed |
| [sign-out-test-leaks-its-request](sign-out-test-leaks-its-request.md) | A browser test of a sign-out that cannot reach the cluster failed now and then | fixed |
| [silent-radio-is-counted-as-a-call](silent-radio-is-counted-as-a-call.md) | A test of calls through a restart failed on a slow machine | fixed |
| [slow-uploads-test-fails-cold](slow-uploads-test-fails-cold.md) | A test of slow uploads failed now and then on a busy machine | fixed |
| [tests-narrowed-by-fixes](tests-narrowed-by-fixes.md) | Some tests of logs and the archive became less strict as their bugs were fixed | fixed |
| [tests-pass-either-way](tests-pass-either-way.md) | Five tests of open bugs passed either way, and two tests could skip themselves | fixed |
| [young-archive-exports-nothing](young-archive-exports-nothing.md) | An export from an archive that was two minutes old came back empty | fixed |
