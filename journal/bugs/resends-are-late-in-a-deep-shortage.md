# In a deep shortage of CPU, or if senders resend refused lines each second, accepted reports still take up to 30 s

- State: open
- Kind: overload
- Found by: the yardstick
- Test: none, since it takes real processes. `testing/benchmarks/yardstick storm --node-cores 2 --scale 0.35 --bursts 0.33` is the nearest command

This is what is left of [the collapse](plain-senders-collapse-the-cluster.md). Three cold nodes on two cores, with a third of those taken in bursts, had 19.7 s in their worst 10 s. With `--insist` and no bursts
they had 29.7 s, in a run whose load was itself late. [Each is one run](../one-deadline.md#the-runs), and neither was traced.
The whole storm on two cores still collapses when a node is killed in the flush.

The likely cause is that even a refusal takes over 1.5 s there, since it waits for two steps of the slowest shard. Its report is then in doubt, and is saved when the shortage ends.
Two things were not tried: answering a question for repeats without waiting for a step, and making a small request cheaper.
