# One read of the watch lists ends a node, for lack of memory

- State: fixed
- Kind: stalls
- Found by: an independent test of the operator's tools
- Test: `ZonesTest.zonesThatCompressWellAreBoundedAllTheSameAndAreListedWhole`

260 lists took 18 MiB compressed, and 2 GB as the JSON that the reply gathered in one array. Only compressed bytes were limited.

`Allowance` now also limits plain bytes, rules and entries, and vertices, counting the node's puts that are under way. Listings are inflated
a megabyte at a time, as the client reads, so more than that from an earlier release can be read too. The other reads have limits on their
rows or bytes, or show a table that is stored uncompressed.

Cost: some puts that 0.12.0 took get 409, and readers no longer share one reply.
