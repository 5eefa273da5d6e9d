# Numbering and spooling a feed

**The problem.** The cluster applies each `sensor` and `seq` once, but real sensors number nothing and hear no answers. The feed
must number for them, and a number that it reuses is a report lost in silence, since a repeat counts as saved.

| where numbers start | why not |
| --- | --- |
| 0 | A lost spool, or a second feed with the same sensor name, reuses them |
| The clock, in microseconds | Two feeds of one radar that start together at boot overlap within the minute that ids are remembered |
| A hash of the message | A moored ship repeats itself honestly, and the cluster's id sets stop compressing |
| **At random in 2^52, then on from the spool** | chosen: it needs no clock and no agreement |

| spool | why not |
| --- | --- |
| A segmented log with a cursor | Answers come out of order, so it needs a second record of holes, and repair of a torn tail |
| **One file for each 20 ms batch, renamed into place** | chosen: an answer is a delete, and a torn write is never seen |

Each file also holds the next number and how far a replay has got, and the newest answered file is kept. So the position and the
reports cannot disagree after a crash. We expected two fsyncs and a rename for every batch to be the limit. At 61,000 reports a
second they were not: about 2,000 reports waited at any time, some 30 ms' worth.

A replay that restarts within 20 s keeps its old time shift and catches up. Shifting anew each time would have been simpler, but
freezes every aircraft for the length of the restart and then breaks its track.

After a restart, `late` may be untrue: the earlier run may have saved the report, and the cluster forgets ids after 60 s. Such
reports are logged as `unknown`.

## Names

A name has no position, so it has no cell. Sending it to every shard's log would cost a write on each, and a new shard would not
know it. Names live in the controller's registry instead, off the data path, and are joined as updates are written. Name and
callsign are separate keys, because class B ships send them apart and two nodes may hear one each at the same moment.

## Paging a moving picture

GDAL 3.6 asks for 10 features a page. A fresh read for each page would be 6,000 barriers for one coast, and an offset would skip
and repeat tracks as others come and go. Pages go by track id, from a cached snapshot when the node has it. GDAL also guesses
field types from the first page, so `alt_m` became text whenever that page held only ships. An XML schema fixes it, but that
version finds the link only when it is spelled `describedBy`.
