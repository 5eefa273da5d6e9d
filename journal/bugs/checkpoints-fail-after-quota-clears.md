# After a passing quota error, the controller's checkpoints kept failing

- State: fixed
- Kind: stalls
- Found by: an independent test of the core
- Test: `RocksStoreTest.aFlushWorksAgainOnceTheFaultHasPassedThoughNothingIsWritten`

RocksDB repeats such an error until it is opened again. Only a write did that, and the controller never writes to its store. A flush
that fails now reopens the store too, and tries once more.
