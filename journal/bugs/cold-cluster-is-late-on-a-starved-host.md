# A new national cluster may publish late while its machines lose much of their CPU

- State: open
- Kind: overload
- Found by: the yardstick
- Test: none, since it takes real processes. `testing/benchmarks/yardstick national --warm 10 --window 10 --lose-site-at -1` showed it on a starved host

This is what is left of [the late first seconds](../late-in-a-cold-overload.md). When a virtual machine's host withheld 171 CPU seconds of a run, the first 10 s had a p99 of 3.4 s, and the next 10 s over 5 s.
When it withheld 800 to 1,200, the p99 was 12 to 24 s.

The load shared that host and was itself 1.6 to 25 s late, so these runs do not show how much is the cluster's. But some of it is: requests took over 3 s to be answered, and in the worst runs
the update stream showed reports 2 to 6 s after their acknowledgement. The next step is to starve only the nodes, with `--bursts`.

A worker also counts at most 2 s of a report's wait at its sender. So one that has waited longer can still be published late, if its request has a long deadline.
