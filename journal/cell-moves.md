# Moving a cell, and deciding when to

**The problem.** A cell's new owner needs its tracks, its saved ids and its watermark before it admits anything, and the
cell is stalled from the release until then. The ids are the bulk: a cell with half of 2,000,000 reports a second holds 60
million of them, some 30 MB as bitmaps.

| option | stall | why not |
| --- | --- | --- |
| Release, then send everything in chunks | a commit on each side per chunk | grows with the cell's load, and hot cells are the ones that move |
| Keep no ids by cell; let the old owner answer for repeats for 60 s | none | every report in the cell goes through both shards for a minute, just when the old one is overloaded |
| **Send ids ahead while still serving; release with the remainder** | one letter | chosen |

What makes sending ahead simple is that an id is a fact: it is true on any shard, whether or not the cell follows. So the
preparation is soft state. If either worker dies, the move is dropped and asked for again, and there is nothing to undo.
Ids are grouped by base cell and not by owned cell, so a split never has to divide a bitmap; a small cell takes its whole
base cell's ids along.

Tracks go in the releasing record, in one letter. That caps a move at 30,000 tracks; a fuller cell moves in parts.

**Who owns a cell.** Each shard's own committed map is the only authority on what is its own. For a cell that it gave
away, it remembers the receiver, and following these pointers always ends at the owner. So routing stays correct, only
slower, when the controller is down or its map is wrong. The simulation's controller is careless on purpose to hold us to
that.

**The balancer.** Workers report an even sample of where their reports fell, not a count per cell, so the controller can
judge a split at any depth without asking again. Load is remembered by place, not by shard, so the effect of a move is
known at once and there is no cooling-off period. There are two speeds. A worker that is over 60% busy for 3 s is relieved
on 3 s of samples, down to cells of about 1 km. Otherwise shards are levelled on 60 s of samples and only in cells of 9 km
or more: a storm's silence and flush cancel out over that span, and finer cuts through a harbor buy nothing but edges.
