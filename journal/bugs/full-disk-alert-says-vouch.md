# A nearly full disk raises an alert that calls the disk stale and offers a vouch

- State: fixed
- Kind: stalls
- Found by: an independent test of the operator's tools
- Test: `monitoring/alerts-test.yaml`

`status` came to name a replica that ails as well as one that may not vote, but the gauge's help and the alert `ReplicaCannotVote` still described only the second. So the alert pointed at the one command that can lose data.

The alert is now `ReplicaNeedsAttention`. It names both states, and leaves the remedy to `status`, which offers a vouch only where one would help.
