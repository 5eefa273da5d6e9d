# In a deep shortage of CPU, accepted reports take up to 9 s around a node's death, and up to 30 s if senders resend refused lines each second

- State: open
- Kind: overload
- Found by: the yardstick
- Test: none, since it takes real processes. `testing/benchmarks/yardstick storm --node-cores 2 --scale 0.5 --insist` shows it

This is what is left of [the collapse](plain-senders-collapse-the-cluster.md). A report whose attempt had no answer counts from that attempt. A gateway now [refuses such reports](../impatient-senders.md) while senders give up
(`FloodedGatewayTest.whatMayHaveUsedUpItsTimeAtAnotherNodeIsRefusedAndNotAskedToComeAgain`). That took the worst 10 s from 12 s to 3.1 and 6.7 s, with a third of the storm on two cores that lose a third of their time, and a kill. The whole storm had 2.8 s on three cores.
On two it had 9.0 s, and saved next to nothing for 10 s after the kill. Only about a tenth of the attempts then reached the endpoint, so the limit probably lies in taking on new connections. That was not profiled.

A sender that insists gets them saved once the shortage is over, and they are then late. Only answering nearly every attempt within 1.5 s would cure that.
Two things were not tried. One is to answer a question for repeats off the worker's thread, which needs a proof of leadership without a commit. The other is a longer `Retry-After` for a body that was refused before.
