# Anyone who could reach the port could take all of a node's connections

- State: fixed
- Kind: access
- Found by: a review of the documents
- Test: `GreedyClientsTest.whoeverHasAllConnectionsGivesOneUp`, `GreedyClientsTest.aTokenThatHasAllSubscriptionsGivesOneUp`

The first 10,000 connections kept their places, with or without a token, and the node then refused distress too. One token could take all
subscriptions likewise.

`Seats` now counts both by token. When all are taken, the token that has most gives one up to a token that has fewer, an idle one first. All who have
shown no token count as one, and their oldest goes first. A limit for each address was rejected, since a proxy or one host of feeds puts many honest
clients behind one.
