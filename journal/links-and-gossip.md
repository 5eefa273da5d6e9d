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

**Messages lost on a dying link.** `faults one-way-out --objects 1000` had a p99 of 4.06 s. A node goes on writing to a dead
connection until it has heard nothing there for 1.3 s, and only then uses the one that its peer dialled. The router sent a batch
again only to a newer worker, so what was lost in that time waited out the 4 s deadline. Answers are lost in the same way, and
then the router's own connection is sound.

| when to resend | why not |
| --- | --- |
| When the route to the worker changes | misses lost answers, a relay's second hop and a full queue |
| After a silence | doubles an overloaded worker's queue, and turns its refusals into 503s, since a resent batch is in doubt |
| **When the worker says that it does not have the batch** | chosen |

Five times a second, the router sends each worker the ids of the batches that have waited over 0.4 s. The worker answers
`Dropped` for those that are neither queued nor in a pending record. The question travels behind the batch and the reply behind
the answer, so on a sound link nothing is resent. If they do pass each other, the copy is a repeat, which `Admission` counts as
saved. Nodes of 0.1.0 ignore the question's channel, so their workers still cost 4 s.

| case | before | after |
| --- | --- | --- |
| `one-way-out`, p99 of the run | 4,063 ms | 1,375, 1,375, 1,399 and 1,335 ms |
| `one-way-in`, slowest observation | about 4 s in some runs | 1,679, 1,647, 2,479 and 1,679 ms |
| `overload` with `--flood 1500000`, one run each: p99 of the run | 2,079 ms | 2,039 ms |
| the same: worst 10 s p99, and reports of the flood saved | 2,559 ms, 8.5 million | 2,223 ms, 9.2 million |

The overload runs had `--objects 12000 --warm-up 30 --hold 10 --no-score --seed 732`. The second also had the change that lets
idle nodes rest, and the machine was busy, so they show only that asking does no harm. The default flood was just 1.2 times
what the cluster took.

What remains is the time to notice the dead connection. By the code it is up to 2.3 s, when only one direction is cut and a last
ping still arrives. That would explain the 2,479 ms. A shorter limit needs more frequent pings, which older nodes do not send.

**Revoking across a split.** With four nodes, or six or more, a part can hold a shard's majority without the controller's. To make
it stop honouring old tokens, it would have to stop serving whenever it cannot hear the controller, which it cannot tell from the
controller's death. A few dead nodes would then blank the whole coast, so the picture wins. What that part gives up is changes:
one asked for by a revoked admin token was retried for 5 s, and could have issued a new token as the links returned.

That gave away more than it had to. Promise 3 binds only while most nodes are healthy, so a part that has neither the controller nor
most nodes can stop. That closes the leak for four and six nodes, and for every minority. The price is that the half of a cluster which
survives without the controller shows nothing, where it showed some cells; `serve_in_minority` buys that back. With seven or more, the
controller's three can be the minority, and the rest must serve. Refusing to revoke there would protect nobody, so the revocation is
made, and says where it has not arrived. A controller with a replica on every node would close it, at the price of a Raft group of 48.

`may_still_work` goes by the older, wider rule: the silent nodes hold some log's majority. Counting members would be wrong when the
controller's side has added nodes that the other side does not know of, and beside nodes of 0.3.0. A single dead node leaves the exit
status at 0, since scripts revoke while a node is down, and nothing leaks then.

**A removed node's key.** A revocation list would not close it. Browsers do not fetch one for a private authority unless a policy tells them
to, curl reads one only with `--crlfile`, and the authorities that exist may not sign one (their key usage is `keyCertSign` alone).
Short-lived certificates need the authority's key on the nodes, where a removed one would keep it. Moving clients to a new authority stays the way.

**One kind of link.** The logs have their own port. With only the peer port of one node blocked, that node won every Raft
heartbeat and kept its workers, which no router could reach: every request of the next 25 s got 503. Barring such a node from elections
would stop a shard for good when it has the only complete log. So it may win, and then hands over to the first follower that says it is fit;
if none is, stepping down would gain nothing. The slowest request then took 1.5 s, the time to notice the silence, and none failed.
`faults peer-port` alone would not have shown the bug so plainly, since the Java client sends straight to the worker's node.

**Gossip with a few peers.** Heartbeats between all pairs cost each of 500 nodes 2,495 messages a second.

| design | why not |
| --- | --- |
| SWIM: probe one node, and spread suspicions | After a split, nodes with no watcher on this side stay "up" for long. A revoked token's fate rests on noticing a split within 2.5 s. |
| Pass on each node's age | Time in transit goes uncounted, so a held-up message brings a dead node back. |
| **Eight neighbours; a counter for every node in each message; six nodes' news in turn; real changes straight to all** | chosen |

A node is up while its counter rises, however many hops away it is. Each beat also goes to one stranger, who answers, so a node whose neighbours
have all died stays in touch. `testing/benchmarks/run gossip.GossipCost`, on one busy AMD EPYC core, for each node and second:

| | messages at 50 and 500 nodes | KB | CPU, with no network under it |
| --- | --- | --- | --- |
| all pairs (0.4.0) | 245 and 2,495 | 16 and 170 | 0.54 to 0.75 and 13 ms |
| neighbours (c951e32) | 48 and 50 | 32 and 124 | 0.24 to 0.35 and 1.2 to 1.3 ms |

The counters are four bytes a node, so bytes and CPU still grow, and the aim of 1.5 times is met only for messages. Each node also still keeps three
connections to every other, with a ping a second on idle ones. Dialling on demand would drop the first message to a new neighbour.

**Slow nodes.** A node that is slow must be recognised while it has no workers, or it is given them back at once.

| signal | why not |
| --- | --- |
| Its workers' lag | Gone with the workers. A hot shard looks the same. |
| Its own fsync time, round trips and scheduling delay | Three probes with three thresholds, and it cannot tell its own slow link from a peer's. |
| **How long it takes to store an append, as its leaders see it, against their other followers** | chosen: one signal for disk, link and CPU |

The node itself counts the verdicts and hands over, by the path for a lost link, so no controller is needed. On three real processes, 15% packet loss
moved its workers in 2.6 s, and being stopped for 75 of each 100 ms in 2.9 s. They came back 12 s after the fault ended. The first version
passed workers back and forth between saturated nodes, each time with a tracker to restore, so a node whose own workers are over half busy now accuses nobody.
A node that is held to one of its four cores still answers appends promptly. It now [finds that out itself](overload-earlier.md#refusing-whole-areas).

## What timers and gossip cost

A calm storm seemed to spend 1.4 µs a report on "timers, gossip, and all that fits no other". Profiles by thread show a fixed cost instead: 15 ms a second on each of three nodes at 10,000 reports
a second, and 19 ms at 100,000, which is 0.5 µs a report. Under two fifths of it is the heartbeat, spread over a dozen methods. Most of the rest is the waking of the threads `alerts` and `awake`.
Nothing there grows with the load, and no part is worth 1% of a core, so it was left alone. The rest of the 1.4 µs did not show in these profiles, which had no stream reader.
