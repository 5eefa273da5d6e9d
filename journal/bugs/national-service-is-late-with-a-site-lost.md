# In the national service's worst ten seconds, accepted reports can take 3 to 3.5 s

- State: open
- Kind: overload
- Found by: the yardstick
- Test: none, since it takes 32 cores. `testing/benchmarks/cluster/national` shows it

[Three runs](../cost-of-0.15.0.md#with-the-new-gateway-and-the-work-on-speed) had a worst 10 s p99 of 3.0, 2.9 and 3.5 s. 0.14.0 had 2.9 and 2.6 s in its two usable runs, so this is probably a regression. Screens were later too.

It is not traced. Earlier runs had their worst seconds [in the flush with a site lost](../national-worst-seconds.md). The first suspect is [the new gateway](../refusing-at-the-gate.md), which changed how long a body may wait and is held.
