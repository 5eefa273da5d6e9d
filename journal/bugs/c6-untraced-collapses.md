# Two failures of 0.5.0 are not shown to be fixed: a collapse at 2.7 million reports a second, and tracks that circle between shards

- State: open
- Kind: stalls
- Found by: benchmarks and the outside audit
- Test: none, since neither has been reproduced

In the second, one track reached version 8,270, and streams carried 2.8 times the usual updates. `Edges.sendToMerge` is suspected. Neither has been
tried again.
