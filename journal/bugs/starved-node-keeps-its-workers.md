# A starved node keeps its workers if it is far away, and a healthy far node loses them

- State: fixed
- Kind: stalls
- Found by: a study of the limits
- Test: `SlowNodeTest`, `StarvationTest`

With 60 ms between sites, a starved node's p99 was 7.8 s. Each link is now judged against its own best round trip, and a node times its own cores.
[The journal](../slow-nodes.md) has the options and the runs.
