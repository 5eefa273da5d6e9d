# Serving without the controller

**The problem.** With three of the controller's five replicas dead and four of seven nodes up, every shard had a majority. Yet all four nodes refused
reports, distress, alerts and the picture. A node served only while it heard the controller's majority, since that majority could have revoked a token.

| option | verdict |
| --- | --- |
| A replica of the controller on every node | The two majorities are then one. But each change needs a commit on most nodes, and a power cut needs most machines back. |
| Serve only while most nodes are heard | A large site that is lost would stop a cluster whose controller and shards all survive. |
| Serve on gossip from most nodes | A heartbeat has no age, and those of a large cluster are passed on seconds late. Restarted nodes may all have old copies. |
| A lease at all times, from the controller's replicas or from most nodes | The simplest rule. But any round trip of 1.5 s, or a slow fetch of a large zone, would stop a node, and both happen in a storm. |
| **The controller's word as before, or else a lease from most nodes** | Chosen. It costs nothing while the controller is heard. |

## The rule

A node that has not heard the controller's majority for 0.6 s, or that is unconfirmed, asks every member for the version of its state with each heartbeat.
It holds a lease for 1.5 s from the *question*, if most members answer with a version that it has. It so has the lease before it would count as cut off, and nobody notices the change.

A revocation is confirmed once half of the members have it, and the others have had time to notice. Any later lease rests on one of that half. So when the controller is on the smaller
side of a split, a revocation or a name is saved there, and gets 503.

A node that has restarted may have forgotten a revocation, so its answer counts only if it is a sound `Witness`. That is the [vote gate's](vote-gate.md) rule again: a mark
in memory shows after a kill how far its copy must get, and after a reboot the controller or most *other* nodes must confirm it. Four nodes of seven so get over a kill
of one of them, but not its reboot. Neither would the shards that have only three replicas left.

The larger side may not know of nodes that have joined since. So a lease also needs the majority of some log, and a reply says `may_still_work` whenever the silent nodes have one.

0.13.0 would confirm a revocation that most nodes lack, so leases begin at level 4.

## A term on the controller's word

"The controller's word as before" rested on heartbeats, which [can be held up](bugs/held-heartbeats-outlast-a-revocation.md). The simulation also had to excuse a node that heard of a revocation and was too slow to fetch it.

| option | verdict |
| --- | --- |
| A longer wait before a revocation is confirmed | Tried before. No wait is long enough for a node that only hears. |
| An echo from the controller's replicas | 0.13.0 answers it too. But it names no version, so the slow node would remain. |
| A regular `sync` with the leader | It lapses in each election, and costs a round of the log for each node. |
| The replicas' whole version | A slow fetch of a large zone would stop the node. |
| **The version at which the tokens last changed** | Chosen. |

Every 0.6 s a node asks the controller's replicas for that version. It trusts its tokens for 3.2 s from the question that most of them answered with one that it has, and a revocation waits 3.4 s for a silent node.
With 1.5 s left it also asks the leader and all members. So a node stops only if all its round trips take over 2.6 s, or a change of tokens takes as long to reach it.
It begins at level 4, and has not been tried in a storm on narrow links.

The simulation now also mutes nodes, and excuses none. In 4,147 seeds, 37,587 revocations were confirmed and 5,889 refused, and no rule was broken. It finds three more planted bugs.

## Evidence

`TokenSimulationTest` runs the real gossip, state copies and leases of 3 to 12 nodes under splits, pauses, slow fetches, kills and reboots from old files. Its controller is an ideal log, and its
members do not change. In 6,000 seeds, 51,741 revocations were confirmed and 8,981 refused, and no node trusted a list that lacked a confirmed one. It finds eight planted bugs. Its first 3,000 seeds found
[a fault of the old rule](bugs/revocation-confirmed-before-paused-node-notices.md), and none of the lease.

`faults controller-lost` with 1,500 objects, on seven nodes that shared eight cores, saved every timely report through the loss of three replicas, a restart of a fourth node and the return of all.

## What it costs

While the controller is silent, each node asks every other five times a second. That is nothing for a dozen nodes, and has not been tried on hundreds.
Lists that the controller keeps, such as zones and sectors, are still read through it, and get 503 meanwhile.
