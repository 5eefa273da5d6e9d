# Changing members by joint consensus

**The problem.** Voters changed one at a time. Replacing a node of one site with its mate gave four voters, two of them in that site. If the site was lost just then, the shard stopped until it returned.

| option | verdict |
| --- | --- |
| A better order of single steps | There is none. Adding first gives 2+1+1, and removing first 1+1. Five voters in three sites are no better. |
| Smaller quorums for an even number | Commits could do with two of four, but elections would then need three. |
| Joint consensus only when a log grows | Tried earlier, and undone: it left replacements and the vote gate as they were, and broke 3 seeds of 400. |
| **Joint consensus for every change** | Chosen. A change outlasts whatever the old and the new members would each outlast. |

`Voters` is the only place that knows what a quorum is. Elections, commits, the leader's watch over its followers, the gate's count of witnesses and the choice between two histories all ask it.

- A leader begins its term by repeating the voters, joint or not. Dropping the outgoing ones there was [Ratis's bug](own-raft.md), and is a planted one now.
- Joint voters that are committed only go forward, so the next leader needs no orders to finish. A leader that is only an outgoing voter hands over first.
- The gate needs sound witnesses of both majorities. An uncommitted joint entry may yet be dropped, and a committed one replaced.
- A change waits for all its newcomers. A dead one no longer lets a live one in meanwhile, but the controller calls that move off, and plans another.

Every format already held voters as a list of numbers, and no node has the id 0. So joint voters are the two lists with a 0 between, and nothing else changed on disks or links.
0.13.0 would misread that. Below level 4 a leader therefore still takes single steps, which is ten lines that go with that level.

**Evidence.** `RaftSimulationTest` passed 3,400 seeds, with 16,429 changes of voters and 13,543 harmed disks. In a third of them the nodes begin with single steps, and each learns of level 4 at its own time.
It finds six planted bugs of joint voters. `CalmLogTest` loses each of three sites at every second millisecond of seven different changes.

On real processes, `faults site-lost-amid-change` kills a site within a millisecond or so of a change, three times. With single steps a shard was left without a worker twice. Its first version passed
with single steps too: they are 3 ms apart, and looking for a node's child processes before the kill took longer.
With joint voters the case first failed too, for [another fault](bugs/drain-beside-lost-site-crowds-another.md). With that mended it passed, with a longest stall of 0.4 s. That is one run, of 600 objects.
