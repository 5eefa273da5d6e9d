# One wrong clock of three kept expired tokens alive, and spoilt new ones

- State: fixed
- Kind: access
- Found by: an independent test of the operator's tools
- Test: `TokensTest.expiryGoesByTheClustersTimeWhateverThisMachinesIs`

Expiry was set and judged by the answering node's own clock. It now goes by the cluster's, as do the times of backups, names, CoT events, sensors' health and the reach of history.
A node that is cut off answers 503 to a token that seems to have expired, since it may have only its own clock.
