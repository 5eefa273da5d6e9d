# The vote gate

**The problem.** Raft assumes that a disk never forgets. A spike showed what happens when one does: kill C, commit on A
and B, kill both, give B an empty or old disk, and start B and C. Ratis elected a leader at index 119 of 368 with the
empty disk, and at 252 of 739 with the old one. SOFAJRaft did the same. Ratis's own guard ignores votes from empty logs,
and does nothing about old ones.

**Options.**

| option | why not |
| --- | --- |
| A random id for each disk, as in Kafka | An old copy has the right id. |
| Peers remember each replica's boot count | The only witness may be the peer that is down. |
| Every start waits for both peers, as in Viewstamped Replication | Safe, but a process could not restart beside a dead peer. |
| **That, unless a mark outside the data folder shows the disk to be current** | Chosen. The mark is one small write to memory for each acknowledgement. |

**One idea covers it: the floor.** The first sketch had a flag, and separate rules for a cold start, a wiped disk and a
rebuilt one. They became one value: a term and a log end that cover all that the replica may have forgotten. The mark,
the peers' reports and the operator's word are three ways to learn it. A bonus fell out: a wiped replica that still has
its mark knows exactly what it lost, so it can recover beside a dead peer.

**Votes are not enough.** The spike's gate refused only votes. But a replica that forgot term 6 would also acknowledge a
stale leader of term 5, and complete its majority. So Ratis is not started at all until the floor is known. It is then
started in the floor's term, with its vote marked as spent. That also makes a flipped byte in Ratis's term file harmless.

**The mark must lie between the disk and the promise.** Raised before the fsync, a plain kill would look like a rollback,
and stop the very restart that the mark is for. So a follower raises it after the fsync and before its reply. A leader
raises it before a commit is applied or sent.

**Evidence.** Up to 0.5.0, a test ran a small model of Raft with wiped and rolled-back disks: over 200 seeds each for three and
five replicas, with any minority hurt at once, no commit was lost with the gate, and some were without. The gate is now inside
[our own Raft](own-raft.md), whose simulation found two holes that the model had missed.
`BadDiskTest` repeats the spike on real sockets and disks, for one disk of three and for two of five.

**What went wrong.**

- A sole member elects itself without sending anything, so a gate on messages never saw it. A damaged one-node log began
  again empty, and a test had passed only by a race. Such a replica now does not start until it is whole.
- A cluster founded with one node and grown since has a founder whose settings say that it is alone. Wiped, it would have
  founded the logs a second time. The mark now holds the members, a lone replica listens for callers for 1.5 s, and
  adding a node rewrites the founder's file.
- With every copy wiped and the marks kept, a replica started in its mark's term, and so no longer passed for blank. The last
  member to ask then waited for ever. A blank replica now starts only once it hears of a disk that is not, or all are.
- Ratis's guard against empty voters then blocked a safe election for good: one complete replica, one empty one that knew
  its floor, and a dead third. We leave the field that it looks at out of our replies.
- Reports were first meant to carry a replica's floor as well as its disk. On paper, two replicas then keep each other
  waiting for an entry that neither has. They carry only the disk, and how far it can be trusted.
- At first any disk that looked sound was a witness. Of five replicas, two that were rolled back and rebooted then vouched
  for each other while the last holder of their entries was silent. The model missed it because it hurt one disk at a
  time; with two, it lost a commit at seed 75.

**Who is a witness.** A commit's majority may be any three of five, and any two disks may be old.

| rule | two old disks and a silent peer | one reboot beside a dead peer | a power cut that one machine does not survive |
| --- | --- | --- | --- |
| Any three sound-looking peers | loses commits | goes on | goes on |
| Always all four peers | waits | waits | waits |
| **Three peers that have reached their own floors, or else all four** | waits | goes on | waits |

The last column is the price, and no safe rule avoids it: the four survivors look the same whether or not two of them were
rolled back. The operator vouches, as in a cluster of three.

**What remains.** A virtual machine that is restored with its memory cannot be caught from inside. Take two histories of A,
B and C, with C cut off. In one, B is paused and A is killed. In the other, B is snapshotted, commits more with A, and is
restored as A is killed. B and C then hold the same bytes in both, mark and clocks included, and B never restarts, so no
gate runs. In the first history they must elect a leader, and in the second they must not. Telling them apart takes a
witness outside the snapshot. A peer will not do, since only A saw the commits; asking all peers before each election
would end failover. That leaves the hypervisor's generation id, which depends on the platform and which we cannot test.

The minority is counted among the members that a disk remembers. Two of five that are rolled back to when the log had three
members are a majority of those.
