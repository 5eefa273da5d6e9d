# A feed takes the fast clock of a cut-off node, and its timely reports are refused

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `RegisteredReadsTest.aNodeThatDoesNotKnowTheClustersTimeTellsNone`

A node that had heard no other gave its own clock as `now`. `/v1/whoami` and `/v1/routes` now leave that out until the node knows
the cluster's time.
