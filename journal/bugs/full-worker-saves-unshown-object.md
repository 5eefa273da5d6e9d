# A full worker answers "saved" for an object that it will never show

- State: fixed
- Kind: overload
- Found by: a review of the design
- Test: `FullWorkerTest`

Past 500,000 tracks, or once a node's heap was full, a report that fitted no track was saved, and got a track that ended at once. Its sender could not tell.

**The fix.** After the search for repeats, `Admission` asks the tracker whether it has room. A full one takes distress, cancellations, corrections, the fixes of an identity that it holds, and reports within four
standard deviations of a track. The rest get `overload`, with the cause. What is taken may still start a track, which is then a real one. Once those have added 5%, it takes only the fixes that lie near their own ship.

**What was ruled out.** Taking a report back once association has found no track for it would be exact. But its id, its lineage and the notices to other shards are in the record by then, and so may be a repeat of it.

**What it costs.** While it is full, a worker searches its index twice for a plot. The tracker still ends a new track at once beyond 600,000. That bounds `harbor-watch track`, which saves nothing.
A worker could get there only by being handed so many tracks.
