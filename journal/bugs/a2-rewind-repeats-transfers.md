# After a shard has lost records, reports and tracks that were on their way to it are applied again, so versions can repeat and ended tracks return

- State: open
- Kind: data
- Found by: the cluster simulation
- Test: `ClusterSimulationTest.repeatsNothingThatWasOnItsWayToARewoundShard`

A transfer that the shard had taken, but not yet confirmed, comes again. The simulation used to wait for empty outboxes before each rewind, which hid
it. Without that wait about two seeds in three fail, nearly all by listing a report twice.

No fix has been tried. `Resumption` raises the versions of the shard's own tracks, and gives up those that are held elsewhere. It would have to do the
same for tracks in transfers that were composed before the outage. The reports in them must be stored again, since their first record is lost.
