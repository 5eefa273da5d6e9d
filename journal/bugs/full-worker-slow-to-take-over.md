# On a busy machine, a worker near its limit of tracks could take over 3 s to replace

- State: fixed
- Kind: stalls
- Found by: an independent test at scale
- Test: `LargeTakeoverTest.aFullWorkerIsRestoredInTime`

A new worker rebuilt its whole tracker from the committed rows, and reviewed every track, before it answered. It now [reads a track when that is needed](../takeover.md), and the rest as its steps' budgets allow.
After an outage of over 5 s it still reads all of them first.
