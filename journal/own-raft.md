# Our own Raft

**The problem.** By 0.5.0 the log, its files, the sender, the usual commit and the snapshots were ours, and had held up. Ratis was left with
elections and membership, and three faults were reproduced in just those:

| fault | cause in Ratis 3.3.0 | from outside |
| --- | --- | --- |
| A move acknowledges two histories, with no bad disk | A new leader drops a joint membership without committing it. | Mended by changing one member at a time (e7e8748). |
| Two of three members elect no leader | A voter refuses a candidate that it has not heard of. | Mended by making a move wait for every member (e7e8748). |
| One node lost in a move stops the log until it returns | A newcomer answers no request for a vote. | No remedy. |

We carried 3,000 lines around it, and reflected into six private members. The cluster simulation ran another Raft, of 357 lines with fixed members,
so it could find none of this.

| option | why not |
| --- | --- |
| Stay, with the two remedies | The third fault needs a fork, and the real Raft stays outside the simulation. |
| Another library | [None fits](log-library.md), and each would need the vote gate from outside again. |
| **A core of our own, with no threads, clocks, sockets or files** | Chosen. It is new consensus code, so it had to show the evidence below first. |

[What an append costs](append-cost.md) says that our own Raft "would have added risk and no speed". That was wrong about where the risk lay.

## The design

`server/raft` follows Ongaro's thesis and its erratum on membership. A driver gives it messages, proposals and finished writes, and then calls `flush`.
That says what to write and send, and when to call again. Where it departs from the usual:

| choice | why |
| --- | --- |
| One write is under way at a time. | What arrives meanwhile is gathered by itself. And "entry 10 of term 5 is durable" is ambiguous if that entry was truncated and came back. |
| No vote is stored, only the term. | The gate already takes the vote as spent after every start. A vote in a term that is on disk then needs no fsync. |
| A leader never removes itself, and never sends a voter its own removal. Learners get only committed entries. | The thesis lets a server stand and lead outside its own membership, for the case that it holds the longest log. These rules remove that case. |
| The pre-vote also settles who stands, by log and rank. | It replaces the separate takeover of 0.5.0. Nobody waits for a random time after a kill. |
| A follower's match may fall. | Its disk may have been replaced. |
| Only the leader decides a commit. | Up to 0.14.0 a follower could commit by storing, which saved a message but [broke promise 2](publishing-after-the-leader.md). |
| Heartbeats fall on multiples of 150 ms, and an append stands in for one. | All of a node's logs can share a frame. |

## The fence

Writing the gate into the core showed a hole in 0.5.0's, for five replicas. B confirms an entry of leader A's, which no other has yet. B loses its disk,
and hears from C, D and E, which all lack the entry, so its gate opens. A's append then reaches C, and A commits with C and B's old word.
B, D and E can now elect a leader without the entry. A vote can be forgotten in the same way.

| remedy | why not |
| --- | --- |
| Votes and confirmations expire | Safety would rest on clocks. |
| Witnesses pass on that B has restarted | They would have to keep that through their own restarts. |
| **Witnesses first enter a new term, and report again** | Chosen. A pre-vote counts only answers of the asker's own term, so no forgotten promise is more than one term ahead of the witnesses. |

It costs 0.3 s and an election, so it is left out when a leader answers and all its members do. In practice it comes after a power cut to all,
when there is no leader anyway, and when one of five reboots beside a dead peer.

## The evidence

`RaftSimulationTest` runs one log of one to seven members on seven machines. Each seed draws some of these: kills, power cuts that tear a write, pauses,
one-way cuts, links that hold their messages or lose and repeat them, stalled and full disks, empty, old and damaged disks, handovers, and changes
of members that are called off. Logs are cut and checkpoints copied throughout. Faults also strike at the moment of a vote, a confirmation or a change of members.

Every write, message, election and commit is checked as it happens: one leader a term, log matching, leader completeness, committed entries that
never change, and nothing promised before it is on disk. Completeness is checked in advance too: at each commit, no disk that lacks the entry may be able to win an election.
Four times a run the leader is lost for good, and any majority that is left must commit.

**Seeds 1 to 100,000 break no rule of safety.** They hold 46.8 million commits, 857,000 elections, 582,000 changes of members, 321,000 copied checkpoints and
397,000 harmed disks, and take under three minutes on 8 cores. They are the seeds that found the faults below, run again after the repairs.
Another 100,000 from 1,000,001, which had not been run before, broke none either. CI runs 400.
Since [a later repair of the gate](rare-seeds.md), 37 of the first 100,000 fail the check of recovery, for none before.

```sh
mvn -q -B -pl testing/cluster-simulation -am test -Dtest='RaftSimulationTest#keeps*' -Dseeds=100000
```

The bugs below are compiled into copies of the source, so the product has no switch for them. CI must find each.

| planted bug | seeds of 2,000 that find it | as |
| --- | --- | --- |
| A member is swapped in one step, which is the effect of Ratis's first fault | 712 | a lost commit, or two leaders |
| No vote for an unknown candidate | 46 | no leader |
| A newcomer gives no vote | 25 | no leader |
| A commit of an earlier term's entry | 6 | a lost commit |
| A vote before the fsync | 1,963 | a promise that is not on disk |
| A confirmation before the write | 1,963 | the same |
| Members change before the last membership entry is committed | 322 | a lost commit |
| Two votes in a term | 77 | two leaders |
| A follower commits by storing what its leader has not | 647 | a lost commit |
| A write that was truncated counts as durable | 87 | logs that differ, or a failed check in the core |
| Any disk is trusted | 550 | a lost commit, or two leaders |
| No fence, as in 0.5.0 | 7 | a lost commit |

The unsynced vote is found only by the direct check. With that check off, 2,000 seeds showed no harm from it, since the gate covers a forgotten vote.
The early confirmation then still lost a commit in 1,561.

A model that had not written the core read it against the thesis, and found no fault of safety. It asked what becomes of a replica that returns
after the others were wrongly vouched for. That replica now stops, and its files are kept. Working that out showed that its log could also have outranked
theirs, and undone all commits since, so a vouch now skips 100,000 terms.

The driver's evidence, with the cost of an append and the time to take over, is in [one driver](one-driver.md).

## What the simulation found in the core

| seeds | fault |
| --- | --- |
| 2 in 100,000 | **A lost commit.** A log went from two members to one elsewhere, and a former member was given a new, empty replica. Its old partner, not yet deleted, passed for proof, as half of two. Half now counts only if the nodes that hold the log are heard too. 0.5.0's gate has the same rule. |
| 6 in 1,000 | Two rivals that had long lacked a majority no longer gave way to each other, and split the vote in every term. |
| 6 in 8,000 | A rebooted sole member waited for ever for a newcomer whose move had been called off. |
| 5 in 100,000 | Rebooted replicas took their target from a newcomer's log, and no voter had those entries any more. Only the voters' logs now count. |
| 1 in 20,000 | A learner on a slow link was never within eight entries. It now also counts if it lacks only what was just sent. |

Three further kinds of failure were the simulation's own: it harmed a disk while two founders were still blank, offered more load than its slowest
links could carry, and cut the log while a checkpoint was being copied, which the product does not.

## The whole cluster

`ClusterSimulationTest` runs the same core and checks under the real shards, picture, gossip and controller, with nodes that are drained and lost.
A seed costs about the same as with the stand-in: 2,000 took 162 s on 8 cores, for 148. Real handovers and restarts found three faults above the log:

- A worker's check of ownership took a cell that was on its way for an orphan, so two shards applied one report (1 seed in 2,000, with no disk lost).
  Its two rounds agreed, but only the second had to be free of moves.
- A worker that took over just after an outage did not wait for that check.
- The time for which it does wait counted as overload.

Seeds beyond those of CI found more, and one fault of the gate. [Rare seeds](rare-seeds.md) has them.

## Calling a move off

The controller used to call a move off only if the log still had its old members, and then the newcomers deleted their copies at once. With one member
at a time a move can stop half way, and a leader may go on with it after its last report. So the controller now aims a hopeless move at the members
that the log has, and no copy is deleted until the leader reports that it has committed those.

## What is not covered

- The simulation runs the core under a driver of its own. The product's driver, files and links are tested by `DurabilityTest`, the fault suite and the audit.
- A log of one or two members has no minority. With a bad disk there, it may lose what only that disk held.
- Storing no vote means that a replica that restarts in an election sits that term out.
