# A test of a store that cannot be written hung now and then

- State: fixed
- Kind: tests
- Found by: the build, which it failed
- Test: `FullDiskTest.aLeaderWhoseStoreCannotBeWrittenHandsOverAndLaterCatchesUp`

The build said only that the test had timed out. With 24 copies on six cores, 3 of 288 runs failed, in two ways.

- The test took the store's folder away, wrote an entry, and expected that entry's flush to be the first to fail. If the flush of the entry before came in between, the
  new one met a closed store. Its machine then waited for the folder, as it should, and the test waited for the machine. It now starts once all is flushed.
- It put the folder back in two steps. The store, which tries five times a second, could make an empty one in between. It is now one step.

After that 640 of 640 passed. The first guess was a deadlock in the store, or a stall in RocksDB. It was neither.

`run-tests` now says where a test that timed out was blocked, and the module's log has all threads.

On starved cores it later failed once more, because its leader had lost an election meanwhile. No other node can now be elected until the write that must wait.
