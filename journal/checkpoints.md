# Checkpoints, copies and cutting the log

**The problem.** A shard's state is a few megabytes in memory and up to gigabytes of history in RocksDB. A restart must
replay only seconds, a new replica must get all of it while the others serve, and the log must reach back 60 s for
cursors without waiting for a dead peer.

**A checkpoint does not hold the store.** It is the machine's bytes, and a count of the store's writes. The store is
flushed first, and may be ahead afterwards, because replay writes the same keys again. So a checkpoint costs the same
with 3 GB as with none, and the machine's thread only encodes its own state. RocksDB's write-ahead log is off: it would
write history a second time, and it drops a damaged tail silently. The count catches a store that is too old. Hard links
to the store's files are made only when a peer asks for a copy.

**Ratis's snapshots are not used.** Its own install pushes every chunk under the server's lock, and reloads the state in
place. In the spike, version 3.2.2 left replicas broken after a long pause. Reading 3.3.0 showed that stale entries can
stay in the log beneath an installed snapshot, where a cursor would read them. Instead the follower pulls a copy and
checks every block. Then Ratis is stopped, the folder is replaced, and Ratis is started again. A flipped byte, a full disk
and a follower far behind all take that one path, which is also the path of every start.

**Figures**, with 3.07 GB of real history in one shard:

| | |
| --- | --- |
| restart at 400,000/s, separate machines | serving after 2.4 s |
| copy, one 2 MiB chunk at a time with an fsync for each, separate machines at 400,000/s | 54.9 s, against a target of 60 s |
| copy, three files at a time, one idle machine | 7.0 s, and 0.8 s to check it |

The last two rows are on different hardware, and are no measure of the gain.

**What went wrong.**

- The age of the log was counted in memory, so each restart began the 90 s again. A node that was restarted every minute
  cut nothing, and filled its disk with 8 GB. The count now starts from the files' times.
- A full disk then never healed: the log was cut only while it ran, and could not run. It is now cut early when room is
  short, and before each try.
- A log that is reopened replays from its checkpoint, while the machine is already further on. A new checkpoint and an early
  cut then removed entries that Ratis had yet to replay, and it waited for them for ever. Checkpoints now wait for the replay.
- A damaged block that a machine met while it restored itself was taken for a broken invariant, and stopped the node. The
  machine is now set aside until a peer's copy has been restored.
- A follower was told to copy a checkpoint as of the leader's first entry. If the leader had only a checkpoint and its own
  uncommitted entry, and needed that follower to commit, both waited for ever.
- Ratis has a buffer of the largest entry's size for each log: 224 MiB a node for entries of 32 MiB. Large entries go in
  as pieces of 2 MiB instead.
