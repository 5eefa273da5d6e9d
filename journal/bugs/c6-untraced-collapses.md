# Two failures of 0.5.0 are not shown to be fixed: a collapse at 2.7 million reports a second, and tracks that circle between shards

- State: open
- Kind: stalls
- Found by: benchmarks and the outside audit
- Test: none, since neither has been reproduced

In the second, one track reached version 8,270, and streams carried 2.8 times the usual updates. `Edges.sendToMerge` was suspected.

That run had power cuts, and a shard raises its versions by one for each millisecond of an outage. So the version alone is no sign of circling. The further updates are not explained.
In 200 new seeds of the cluster simulation, no track changed shard more than 6 times in 5 s. The simulation now fails at 13.

The run's own seed has not been tried again, and nor has the collapse, which needs more machines.
