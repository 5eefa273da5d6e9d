# A takeover of large workers can run the next node out of memory

- State: fixed
- Kind: stalls
- Found by: an independent test at scale
- Test: `HeapBudgetTest.aWorkerLeavesRoomForTheWorkersThatItsNodeMayHaveToTakeOver`

**How it showed.** With 2.5 million ships on three nodes and the default heap, one node was killed, and a second ran out of memory in 2 runs of 3.

**The cause.** The only limit was a constant for each worker, whatever the heap. A standby needs about a third of a worker's memory, and a takeover allocates the rest at once.
With 495,000 moving ships, half of them with a trail, a worker's node had 1.57 GB of live heap. With all trails that comes to about 3.8 kB a track.

**The fix.** Each node counts the tracks of every shard that it has a copy of, hidden ones too, and a third for each ghost. Once those would fill 70% of its heap at 4 kB each, it says so in its heartbeat,
and those shards start no new tracks but for distress. The reports are still saved, as beyond a worker's own limit. `status` says so from 90%.
It counts every copy as if it were led from there, since one node can end up with all the workers. Tracks are counted, and the heap is not measured: G1's figure includes garbage, and a false "full" would hide ships.

Three nodes with 1.2 GB of heap each were offered 600,000 ships. They stopped at 222,000 tracks, for a limit of 220,200. One was killed, and the other two took over and went on saving, with 0.7 to 1.1 GB in use.
The case with 2.5 million ships was not run again, since it needs twelve cores.

**What it costs.** The default heap holds 1.1 million tracks, where it could carry 2.3 million until a node failed. The limit allows for neither a very high rate of reports, whose ids and trails take memory too,
nor a copy that is moved to a node that is already full.

The time that such a takeover needs has [its own account](full-worker-slow-to-take-over.md).
