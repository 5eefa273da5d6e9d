# A site that falls silent amid a deep overload can delay reports by over 3 s

- State: open
- Kind: overload
- Found by: the project's own benchmark
- Test: none, since it takes 32 cores; run `testing/benchmarks/cluster/national`

Two of six nodes were frozen as four coasts flushed, with 2,000 screens open. In four runs of five, the worst 10 s had a p99 of 3.4 to 3.8 s on the stream. Screens had 3.5 to 8.5 s in all five.
Over the 36 s that were measured, the stream's p99 was 2.2 to 3.1 s. Nothing was lost or applied twice. [The journal](../sites.md#the-national-service-on-one-machine) has the runs.

It was not traced. Two things are suspected: requests that were sent with a calm cluster's long deadline, and the time that readers take to leave a frozen node for a full one.
