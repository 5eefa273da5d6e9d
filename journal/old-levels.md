# Running at levels 3 and 4 only

**The problem.** 0.13.0 could write three levels, so that it ran beside 0.10.0 to 0.12.0. The level constants had 53 uses in 25 files. Each branch was a second path, which the coming redesigns would have had to carry.

**The trap.** A 0.13.0 that was never finalized still runs at level 2, and a node refused any folder below its range.

| option | why, or why not |
| --- | --- |
| Refuse such a folder, and have the operator finalize on 0.13.0 first | The data of every release must open, without a detour through another. |
| Raise it only once a peer at level 3 is met | A lone node has no peer, and meanwhile the node would write at a level that it no longer knows. |
| Raise it to level 3 as the node starts | Chosen. The greeting already keeps a node of 0.12.0 from linking with it, and the node's declaration raises the controller's level. |

The price is that 0.12.0 no longer opens a folder on which this release has been started, even by mistake.

**What went:** eras that follow the clock, the controller's limits for older leaders, the writers of old cursors, and the switches for zones, bearings, partners and sign-in.
**What stays:** every reader of stored data. `Edits` keeps its branches too, since a replay of an old controller's log must give the state that it gave before.

On three real nodes, 0.10.0, 0.12.0 and an unfinalized 0.13.0 opened whole after a stop of all nodes. A finalized 0.13.0 rolled forward, back and forward again.
