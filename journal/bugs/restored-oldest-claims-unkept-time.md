# After an upgrade from 0.4.0 and a restore, `oldest` claimed up to 35 s that lacked observations

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `ObservationsTest.afterAnUpgradeNoTimeIsClaimedWhoseObservationsWereNotKept`

A backup did not carry the time until which the cluster had kept no observations. That time is now one of its [gaps](backup-with-holes.md).
