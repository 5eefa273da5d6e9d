# One flipped bit in a store's manifest loses saved observations, and nothing says so

- State: fixed
- Kind: data
- Found by: an independent test of the logs
- Test: `RocksStoreTest.aManifestThatIsHarmedAnywhereIsDamageOrHasLostNothing`

**How it showed.** After one bit of a record's length was flipped in one replica's `MANIFEST`, the replica started as if whole. Once it was the worker, every node
answered 200 with 1,980 of 13,200 observations missing.

**The cause.** RocksDB takes a manifest that ends early for a torn write, and opens the state before it. The only guard was its sequence number, which the first of the two
families' records already carried.

**The fix.** The store counts its own writes. Each flush ends by storing the count in a third family, whose record is therefore the last. A store that shows a lower count than
its checkpoint is damaged. That is checked read-only, at a start and after a copy, so no file is deleted first.

An atomic flush alone would not do, as we read RocksDB: any record, such as a compaction's, carries the newest sequence number, flushed or not. A key in the two existing
families would make all their files overlap, and have history rewritten.

Two faults beside it went too. A read that fails with EIO now counts as damage, and no longer halts the node. And a checkpoint no longer waits for a machine that is waiting for room,
since its thread is the one that cuts the log.

**What it costs.** One more small flush for each checkpoint that follows a write. Release 0.6.0 cannot open a store that this one has opened. A checkpoint that 0.6.0 wrote has only the old guard,
until the next replaces it.
