# A vouch undoes a merge across a shard edge

- State: fixed
- Kind: picture
- Found by: an independent record of requests
- Test: `LastingCorrectionsTest.aMergeAcrossABorderOutlastsNewIds`, `RepairTest`

After a power cut and a vouch for current disks, both tracks were live again, with one MMSI, and `undo` got 404.
A repair gives moving tracks new ids. The suppressed track went on asking the other shard for its survivor's old id, and gave up after 6 s.

The worker now tells its tracker each new id, and the tracker redirects whoever asks, as it does after a merge. It keeps 16 to 43 bytes for each renumbered track until its next takeover.
What remains is in [takeover-just-after-vouch-undoes-merge](takeover-just-after-vouch-undoes-merge.md).
