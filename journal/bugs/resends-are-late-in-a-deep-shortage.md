# In a deep shortage of CPU, accepted reports can still take up to 30 s, above all while a node comes back

- State: open
- Kind: overload
- Found by: the yardstick
- Test: none, since it takes real processes. `testing/benchmarks/yardstick storm --node-cores 2 --insist` shows it

This was what was left of [the collapse](plain-senders-collapse-the-cluster.md). A report whose attempt had no answer counts from that attempt. `testing/benchmarks/yardstick storm --node-cores 3 --insist` had a worst 10 s p99 of 28 s, with 45,000 attempts unanswered.

There were three causes. [The window was no bound](window-is-no-bound.md). Each refusal waited for the workers to say which of its lines were repeats. And what was under way at a node that died was refused at the next, and saved many seconds later.
[Refusing at the gate](../refusing-at-the-gate.md) addresses each, and has the runs.

It is mended only in part. The last build had 15.6 s on three cores while the killed node came back, and 30 s on two cores of a busy host from the flush on. Neither was traced. [A quiet host](../refusing-at-the-gate.md#the-last-build-on-a-quiet-host) shows both too.

An earlier gateway [refused the old reports of senders that gave up](../impatient-senders.md). That took the worst 10 s from 12 s to 3.1 and 6.7 s, but did nothing for senders that insist, and it is gone.
[Another case](resends-through-a-balancer-can-be-late.md) concerns sensors that are heard at every node.
