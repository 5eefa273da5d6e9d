# Plain JSON at many times capacity can swamp three nodes that share one core

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `SmallNodesFloodTest`, which shows the bugs of a flood together

Every body is received and skimmed on the loops that also serve streams. We had blamed the bytes. A profile gave the search for distress 3% of the loops' time, and the rest to
HTTP code that ran in the interpreter, at about 5 ms a request. [E7](e7-cold-cluster-is-late.md) has why, and what was done.

On two cores the loops now keep up with 250,000 reports a second. On one busy core they still take a third of it, and the workers are left with a fifth. [The runs](../overload.md#on-starved-nodes) have the figures.

Pausing a flood's sockets would hold up its distress too. Giving each node a scheduling group of its own needs a new session for each, which a signal to the cluster's
process group would no longer reach. Neither was tried.

To see it alone, run `harbor-watch flood --data DIR --objects 3000 --times 95 --plain`, with three nodes on one core.
