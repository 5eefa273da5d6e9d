# A node that has just missed a change can show a name older than a confirmed one

- State: open
- Kind: reads
- Found by: a reading of the registry
- Test: none yet

`NameDirectory.find` reads the node's own copy, as [`/v1/last-known` did](last-known-is-stale.md). It has not been reproduced. Asking
the controller at each read would make the picture depend on it.
