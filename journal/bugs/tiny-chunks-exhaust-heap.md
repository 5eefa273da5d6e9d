# An upload in tiny chunks took a hundred times the memory that was counted for it

- State: fixed
- Kind: access
- Found by: an independent stress test
- Test: `GreedyClientsTest.aBodyInChunksOfOneByteTakesLittleMoreThanItsBytes`

Five uploads in chunks of one byte took 6 GB of heap while 55 MB were counted. Each chunk was kept as a buffer of its own.

`Upload` now joins small pieces into blocks of 4 KiB. It receives the bodies of all posts, so the others have a deadline and a claim on the budget
too. Such a body still costs an event loop's time for each chunk.
