# The manual's steps cannot read what a replica has kept in abandoned/

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `ReleasedDataTest.whatAReplicaHasAbandonedIsReadWithNoCluster`

**How it showed.** The steps gave none of 2,920 saved observations, and left the real cluster waiting for a vouch.

**The cause.** They ran copies of the whole cluster. The other replicas' later term won again, the log was not put back, and the copies moved the originals' progress marks on.

**The fix.** The steps are gone. `harbor-watch export --abandoned FOLDER` reads the folder itself: the segments in its store, the open one in its checkpoint, and the records in its log.
Any of the three may be missing or damaged. It changes no file, names what it could not read, and then exits with 1.

A log file alone cannot be decoded, since its records carry on a segment. So a repair that sets one aside also copies the checkpoint and the files between them, into `before/`.

**Limits.** The last records of such a log may never have been committed, so the output can hold a few reports that were not answered as saved. It is not sorted.
