# What nodes know of each other without the controller

**The problem.** Failover time is an election plus the time until every router knows the winner, and the picture must stay
live while the controller is down, which after a node's death is exactly when it is holding its own election.

| who tells routers of a new worker | cost of a failover | why not |
| --- | --- | --- |
| The controller records it | two elections in a row when one node led both | puts the controller on the data path |
| Routers ask replicas in turn | a timeout for each frozen replica | slow in just the case that matters |
| **The winner tells every node at once, and repeats it in each heartbeat** | one message | chosen; the highest epoch wins, so a woken leader's claim is harmless |

The same heartbeats, five a second between all pairs, carry liveness, each worker's load, the version of the controller's
state and the wall clock. Nothing that they carry can make an answer wrong.

**The majority clock.** A shard's log time may not pass what most of its replicas' clocks have reached. The obvious way, the
median of the clocks heard lately, fails with one node dead and one an hour behind: the lower of two stops the shard. So each
peer's clock is kept as an offset from our own monotonic clock, and a dead node's runs on. That still fails if the good
survivor restarts, since it then never heard the dead one. Heartbeats therefore also pass on the clocks of silent nodes.

**Links.** Netty, with the JDK's TLS. Three connections to each peer: heartbeats, observations, and everything else, so that
a 10 MB snapshot delays neither of the others. A connection that is silent for 4 s is closed and dialled again, because after
a partition TCP's own retries can be minutes apart. A peer is known by the node id in its certificate, not by host name, so
addresses can change and a node found at another's address is refused.

**Joining.** A node's file holds its certificate, and a valid certificate is the permission to join. Any node dials back a
peer that it has not heard of. That makes adding a node one file and one command, and it also lets a node with an empty disk
find a cluster whose founders have all been replaced. The alternative, a join token redeemed over HTTP, needs the authority's
key on the nodes; this way it stays with the operator.
