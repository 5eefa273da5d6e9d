# After a site was lost, a plain restart stopped half the shards, while `/readyz` said ready

- State: fixed
- Kind: stalls
- Found by: an independent test of the core
- Test: `SiteLossTest.aNodeThatRestartsBesideOnlyTheControllersMajorityKnowsTheTime`

Two of four nodes held a majority of every log, but the cluster's time needed three clocks. The restarted node never learnt it, so its workers appended nothing.
Whatever part holds the controller's majority, and therefore serves, now has enough clocks.
