# A worker whose standbys were silent for half a second could refuse reports as `overload`, though it had no load

- State: fixed
- Kind: overload
- Found by: the cluster simulation
- Test: `CalmLogTest.silentFollowersAreNotTakenForFullLinks`

`Headroom.areLinksFull` counted a silent follower as one without room, even if no link had been busy. The worker then shed what had waited through a takeover.
Links now count as full only if one has lately been busy.
