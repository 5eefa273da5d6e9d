# After a restore, a step back of the clock made restored tracks go back in version, and cut their trails

- State: fixed
- Kind: reads
- Found by: an independent test of restores
- Test: `HistoryTest.aRestoredTrackKeepsItsNewestVersionWhicheverClustersClockStepsBack`

Once time has stepped back, a read by id takes the chunks that were written last, by generation. A restored minute's generation is a hash, so it took any two.

Restored chunks now come before the shard's own. Ordering them by minute was not enough, since the old cluster's clock may have stepped back too. So the index
of a restored chunk holds its version. What 0.7.0 or earlier restored has none, and goes by minute.

While a shard holds restored minutes, a read by id of a track that is in no open minute scans that track's whole index.
