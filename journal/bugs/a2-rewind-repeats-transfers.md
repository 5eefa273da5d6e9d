# After a shard has lost records, reports and tracks that were on their way to it are applied again, so versions can repeat and ended tracks return

- State: fixed
- Kind: data
- Found by: the cluster simulation
- Test: `ClusterSimulationTest.recoversFromARewoundShard`, `repeatsNothingThatWasOnItsWayToARewoundShard`, `takesAResentReportForARepeatIfAnotherShardHasItAfterARewind`

A transfer that the shard had taken, but not yet confirmed, comes again. The simulation used to wait for empty outboxes before each rewind, which hid
it. Without that wait about two seeds in three failed. The wait is gone, and the judge no longer lets an ended track come back.

A shard [in doubt](a1-applied-twice-after-rewind.md) asks all others twice what they recall, since a track can change shard between two answers. `Repair` then
deals with all that the lost records may have published.

- **Tracks.** It gives up those of which another shard has a newer version. Nobody knows which of the rest had ended, so each is merged into a new id,
  with a version above any that it can have had. The same goes for tracks in transfers that were under way.
  [Some keep their ids](silent-casualty-missing-from-playback-after-vouch.md), and so can still come back.
- **Reports in those transfers** are applied on the spot, before the shard answers any reader. A stream that had the lost records gets 410, and a new one
  begins after the repeats. A stream that never had them lists the reports once.
- **Reports that the lost records had passed on** to a third shard would then be listed by both. With the shard's receipts lost for its last second, that
  showed in 11 seeds of 300. A shard that passes a report on now says which transfers it had taken, the receiver keeps that (`Relays`), and the reports of
  those transfers are not applied again.
- **Reports that a sensor sends again.** The other shards give the ids that they hold for cells that are not theirs. For that, a shard now keeps the ids
  of reports that were forwarded to it.

**What failed.** Leaving the repeated reports out of the lineage. In 3 seeds of 40 one had never been listed, since it was sent to a worker that was
already dead, and no survivor can tell the two cases apart. Letting the tracker forward them again listed one too late, in 1 seed of 500.

After the fixes, 1,300 further runs of the rewound shard passed, over its five hardships.

**What cannot be helped.** A report whose every record is lost looks like a new one, so it is saved if it is sent again. A client that saw it before its
410 sees it twice, and the cluster holds it once. If all disks are put back with no vouch, and no shard recalls anything later, nothing shows a rewind,
so its tracks keep their ids.

**The cost.** After a vouch that [may have lost something](harmless-vouch-changes-ids.md), the shard's moving tracks get new ids. A supervisor's merge whose survivor is on another shard can come
undone then. Each forwarded report is decoded twice, and its id is kept on two shards. A record that passes a report on has an extra small transfer
for each neighbour. The ledger has two new optional parts.
