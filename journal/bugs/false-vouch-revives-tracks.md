# After a vouch for disks that were in fact old copies, tracks that had since ended or been merged come back under their ids

- State: open
- Kind: data
- Found by: a trial of a false vouch on three real nodes
- Test: `FalseVouchTest.noTrackThatHadEndedOrBeenMergedIsShownAgain`

Two disks of three were copied. A supervisor then ended two tracks and merged a third. All machines lost power, the two were booted from the copies, and
were vouched for. All three tracks were live again, on their own ships, with higher versions than any before.

After a reboot, a whole copy of a disk is the same as that disk after a longer outage. Only the lost node and the clients know better. 0.13.0 gave every moving
track a new id after any vouch, which prevented this, and [cost 86% of all ids when the word was true](harmless-vouch-changes-ids.md). A bound on the outage's length would not tell the
two apart, since an honest vouch comes late too.

It is open because 0.13.0 prevented it. Left to try: have `vouch` renumber the tracks unless the operator is sure of the disks.
