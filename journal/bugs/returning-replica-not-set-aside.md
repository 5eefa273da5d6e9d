# After a vouch, a disk that comes back loses the observations that only it holds

- State: fixed
- Kind: data
- Found by: an independent test of the logs
- Test: `ReturningDiskTest.entriesThatNoCheckpointShowsToBeCommittedAreKept`

**How it showed.** A node came back with the only copy of 1,536 saved observations. It joined without a stop, and its log was cut back to the others'. Where it did notice,
it stopped once for nearly every log.

**The cause.** A replica kept only what it knew to be committed, and after a start it knows that only up to its checkpoint. Three more paths never asked at all:
a copy from the leader, the clearing of `damaged/`, and a replica that had been rebuilt elsewhere.

**The fix.** A vouch skips 100,000 terms, so terms fall into eras (`Eras`). Nothing of an earlier era is discarded unless the new history is shown to hold it.

| what would discard it | what shows that it is safe | otherwise |
| --- | --- | --- |
| A conflict in the log | The leader's entry is of the same era, and later than the whole log. | The node stops, and its next start moves the replica to `abandoned/`. |
| A copy from a peer | The copy lists the last entry before each vouch, and that covers the log. | The replica moves to `abandoned/` first. |
| Clearing `damaged/` | No vouch has come since the replica was last in step. A small file, `era`, remembers that. | The files move to `abandoned/`. |
| Dropping a replica that has moved | The same, against the term of the log's leader. With no leader, the drop waits. | The replica moves to `abandoned/`. |

A node that must stop first gives its other logs up to 5 s to compare themselves, so one stop does for all. A replica also refuses a copy of an older term than its own state.

**What it costs.** Checkpoints have format 3. After a vouch, a disk may be kept although it held nothing saved: if its last entries were never committed, if its replica has moved, or if 0.6.0 made
the vouch and the logs have been cut since. The operator then has a folder to delete.
