# Without the controller, nobody can sign in, change a zone or write a note

- State: open
- Kind: stalls
- Found by: a review of the records
- Test: none, since it takes seven real nodes. `WithoutControllerTest` shows what does go on

In a cluster of over five nodes, most of the controller's replicas can be down while most nodes are up. The watch then goes on, but [whatever the controller keeps](../../docs/security.md#without-the-controller) gets 503.
An officer who comes on duty cannot sign in. The cause is that of [a shard that needs its own majority](h4-shard-needs-its-own-majority.md), and no fix has been tried.
