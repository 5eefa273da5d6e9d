# Telling a repeat from a reused `seq`

## The problem

Up to 0.5.0 a saved id was one bit, in a group of one sensor, one base cell and 8 s of event time. A sensor that restarts its
counter sends a new report under an old id. If that fell into the same group, it was answered as saved and never applied. The
interface forbids such a sensor, but a silent loss is the wrong answer to bad input.

## Options

| option | cost | why not |
| --- | --- | --- |
| On a repeat, compare with the stored observation | Nothing for a new report | A retry of 10,000 rows would decode half a minute of segments on the worker's thread, and after a cell move the original is on another shard. |
| Fingerprints in the worker's memory alone | No bytes in the log | The loss comes back for 60 s after each takeover or cell move. |
| A range of times for each 64 ids | Under a byte an id | It catches a restarted counter, but not two reports of one scan under one number. |
| 16 bits an id | 2 bytes | A radar's restart can collide on 30,000 ids, so about one restart in three would still lose a report. |
| **32 bits an id, in the record** | 4 bytes in the log, and for 68 s in memory and checkpoints | Chosen. |

Thirteen of the bits are the report's exact time within its group, so two reports that differ in time always differ. The other
nineteen are a hash of every other field. Two reports with the same sensor, `seq`, cell and millisecond pass for one once in 524,288.

The second report is refused, and not kept too. Lineage names an observation by sensor and `seq`, and "listed exactly once" could
not be checked otherwise. The reply says `invalid`, with the cause in `detail`, because the 0.5.0 client throws on a reason that it
does not know. Metrics count it as `reused`. A reused id in another cell is still saved beside the first.
The fingerprint has since been [doubled](bugs/a3-reused-seq-passes-for-repeat.md), and the search [widened](bugs/a4-one-id-listed-twice.md).

## What came with it

The bitmaps were hash maps, which a standby merged word by word. They are now runs that are only appended, so a merge is a copy, and a
`seq` above the group's highest needs no lookup. Appending would multiply ids as a cell went to and fro, so the receiver of a cell
leaves out those that it knows.

A cell move now carries 4 bytes an id where it carried about a fifth of one: some 10 MB for the harbor mouth.

## What it cost

8f2a239 against its parent, in three pairs at 400,000 a second, measured and scaled [as here](summaries.md). The figures are nanoseconds an observation over three nodes.

| | before | with fingerprints |
| --- | --- | --- |
| Admission, and merging saved ids | 217, 211, 234 | 268, 272, 257 |
| Checkpoints | 81, 77, 73 | 113, 122, 109 |
| The collector | 135, 141, 137 | 280, 304, 262 |
| p99 on the stream in two of the pairs, ms | 115, 115 | 244, 377 |

That is about 230 ns, or 2.5% of the CPU, and **it doubled or trebled the p99**. We had counted the bytes, and not what the collector does with them. A node holds
over 100 MB of ids in arrays that grew, and each young collection copied those again. Each checkpoint made four buffers of 20 to 40 MB. Together they made the
heap grow inside a collection, for up to half a second.

A checkpoint is now one buffer, filled off the shard's thread. What survives two collections is promoted, the first heap is larger, and the arrays of expired ids
are filled again.
That last change took admission from 248 and 274 to 221 and 243, and the collector from 288 and 244 to 264 and 191, in two pairs of later builds.
Their p99 was 98 to 265 ms in three runs. **The collector still costs more than before fingerprints.** [The other figures](summaries.md#what-each-step-gained) are with those of the summaries.
