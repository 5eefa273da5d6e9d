# On a busy machine, a worker near its limit of 500,000 tracks can take a little over 3 s to replace

- State: open
- Kind: stalls
- Found by: an independent test at scale
- Test: `LargeTakeoverTest.aFullWorkerIsRestoredInTime`

**The cause.** A new worker rebuilds its whole tracker from the committed rows, on one thread, before it answers. That waits mostly for memory, since the rows come in no order and every table grew on the way.

**What was done.** Many rows are now read tile by tile, into tables of the right size, and their ids are fetched ahead. Alone, restoring 495,000 tracks went from 2.7 s to 1.3 or 1.4 s.
On three nodes that shared three cores of a busy machine, with 8,000 reports a second, the cells were dark for:

| | after a kill, s | after a freeze, s |
| --- | --- | --- |
| Before, under a profiler | 5.9 | |
| Now | 2.8; 3.7 under a profiler | 3.1 |

With more cores, 0.6.0 took 3.1 to 3.3 s after a kill and 4.1 to 4.3 s after a freeze. That has not been measured again.

**Why it is open.** The profile is now flat: of the 3.7 s, 0.4 went on the election, 2.0 on restoring, and the rest on the first steps, which review every track. A sure cure must restore less before the first answer.
The balancer could split a worker by its tracks and not only by its load, or the tracker could restore a tile when it is first needed. Neither has been tried.
