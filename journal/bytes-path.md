# The bytes' path outside the tracker and the log

**The problem.** An observation is decoded, routed, admitted and encoded once, and its row is then applied on three replicas. At 29cc4aa that
took 2.4 µs, over a quarter of all CPU, for work that only moves a few dozen bytes about.

**The roofline.** A core does about 15 simple operations a nanosecond. A line that is not in its own 1 MB cache costs 10 to 15 ns if the misses
overlap, and 80 to 100 if each waits for the last. Nothing of a shard stays in that cache from one commit to the next, since the tracker runs between.

| step | times | least work | ns in all |
| --- | --- | --- | --- |
| Decode, check, find the cell, split and admit | 1 | three copies of 80 bytes, two square roots and 150 other operations | 60 |
| Encode the observation | 1 | ten varints, and one missed line each for the track and the sensor | 50 |
| Pack the row, its lineage and its id | 1 | 16 fields at 1 ns | 20 |
| Find the row's track, judge its point, count its sensor | 3 | two look-ups and six fields, if the tables stay in the cache | 75 |
| Copy a track's last row twice, and store its points | 3 | six missed lines for each track and batch; a tenth of rows are points | 45 |
| Store the observation | 3 | four copies of 13 bytes | 20 |
| all | | | 270 |

**The result is 1.3 µs, which misses the aim of 1 µs**, and is five times the roofline. Each figure is nanoseconds an observation over three nodes, by async-profiler,
in seconds 36 to 96 of a new cluster of six shards. Two clusters ran side by side on 16 cores each of a 32-core AMD EPYC virtual machine that did nothing else: one at a steady 400,000 a second,
and one under `tessaly-storm` in JSON, at about 150,000. Old (29cc4aa) and new (8e35a1a) ran in turn, with seeds 7301 to 7303. All kept their promises. The table has medians, and then the range of the sums.

| part | steady: old | new | storm: old | new | mainly by |
| --- | --- | --- | --- | --- | --- |
| Reading and checking bodies | 99 | 57 | 1,803 | 608 | b64a959 |
| Finding cells | 109 | 55 | 140 | 54 | e63c2bd, 8e35a1a |
| Splitting by shard | 74 | 68 | 105 | 78 | |
| Admission | 103 | 20 | 110 | 55 | copying runs of rows, b64a959 |
| Encoding observations | 330 | 209 | 420 | 302 | 3650b1d |
| Packing rows; the rest of the record | 95; 42 | 64; 38 | 123; 81 | 86; 69 | ad8310e |
| Unpacking rows, and the shard's table | 504 | 198 | 642 | 318 | ad8310e, 2454a7f |
| Open minutes | 553 | 366 | 756 | 569 | 2454a7f |
| Final minutes | 84 | 56 | 247 | 169 | 71607ba |
| The observations' store | 49 | 42 | 122 | 54 | appending 16 parts at once, 1f7248f |
| Saved ids | 56 | 29 | 99 | 74 | merging 32 commits at once on standbys, 6becad8 |
| The promises' watch | 60 | 41 | 75 | 59 | 2454a7f |
| Encoding one update stream | 106 | 8 | 550 | 589 | ad8310e; the storm's is JSON |
| Checkpoints and RocksDB's threads | 161 | 78 | 206 | 149 | changes to the log's storage |
| **all these** | **2,354 to 2,767** | **1,269 to 1,428** | **5,269 to 5,988** | **3,078 to 3,366** | |
| HTTP besides | 379 | 309 | 1,111 | 1,050 | |
| The collector | 207 | 85 | 416 | 185 | this and the log's changes |

Other work landed between the two commits, and a quicker tracker also leaves more in the cache. The same run gives each part, not each commit. What remains is flat: the largest are open minutes,
the encoder and the shard's table, and each mostly waits for memory. The log grew from 36 to 40 bytes an observation at the steady rate, and from 42 to 47 in the storm. About three of those
bytes were memos: the tracker had begun to write a row twice if its track changed twice in a step, and gave it a memo the second time, so 16% of rows had one.
It is 6.6% again, as before, but that was mended after these runs and its gain is not timed. We did not find the last byte.

## Rows stay packed

Every replica unpacked each record into rows of 88 bytes, a varint at a time, and held them for half a second, by when they had left the cache
and were in the collector's way. A node with a reader then encoded them again in a second, nearly equal format.

Rows are now columns of bits in blocks of 64, each against its block's least value (ad8310e). No value depends on another, so a column unpacks at under a
nanosecond a value, one column can be read without the rest, and so can one row. They take about as much room as the varints did, 16 to 18 bytes without the memo, because
neighbouring rows are kilometres apart anyway. The update stream sends the record's own bytes, less the memos, and the second format is gone.

| option | why not |
| --- | --- |
| Keep varints, and read them from an array | Each waits for the one before, about 3 ns a field, and no field can be skipped. |
| One range for each column of the whole record | By our count 4 bytes more a row, since one aircraft or one old track widens them all. Not built. |
| The hash of a text identity in its column | One drone makes a block's identities 64 bits wide. The reader now hashes the text. |

**It broke old data.** Records of 0.4.0 were packed on replay, which rounded their velocities, and a replica that replayed them wrote a final minute that
differed by 0.1 m/s from the one that 0.4.0 had stored. The outside audit found it. They now keep their floats. The same run showed that a newer rule,
which keeps a silent track's last position, also changed such a minute, so it does not apply to them (1f7248f).

## Replicas skim

Unpacking lazily into one reused table gained much less than we expected: on a crowded machine, rows and their two tables went from 0.27 of the tracker's time to 0.17. Decoding was not the
main cost. Each row touched seven lines in tables of 3 MB, and a longer batch does not help when the tables do not fit in the cache at all.

So a batch is now read twice (2454a7f). The first pass looks at a few columns, and at 28 bytes for each track. It keeps the points that are due, and marks each row
that a later one makes needless. The second unpacks the rest: each track's last row, those with a memo, and any that starts or ends a spell of ordinary
reports. `RecorderTest` shows that the outcome does not depend on where batches end. A takeover or a read first applies what is held, two seconds at most.

Sensors were counted in a table of six for each track, with a map for the rest, and half of all tracks have more than six. Sixteen places cured the map but
missed the cache as often. Reports now wait in groups of 512 tracks, whose counts fit in the cache while 8,192 are added.

| change, on real nodes on a crowded machine | before, ns | after, ns |
| --- | --- | --- |
| Skimming, for history's rows | 300 | 260 |
| Skimming, for the shard's table | 182 | 187 |
| Skimming, for the promises' watch | 55 | 36 |
| Counting sensors by groups | 158 | 90 |

Those two runs had equal times for encoding, which did not change. The shard's table gained nothing there, because a limit of 65,536 rows had cut the batches to one second.
With two seconds, `records.RecordPath` gave 47 and 48 ns for skimming, against 55 and 63 for unpacking all. The longer batch doubled the pause, so the tables of a replica now take turns.

| not built | estimated gain, ns | why not |
| --- | --- | --- |
| One table for the shard's state and its history | 130 | Readers on other threads would change the worker's state. |
| Batches of 8 s for the shard's table | 40 to 55 | The records must be copied aside, or each young collection copies them. |
| Only the worker makes trails, and sends final minutes through the log | 250 | A new worker would have to replay 100 s of log, which a rebuilt replica does not have. |

## Encoding observations

The encoder found a track through a map and then an array, and its sensor's last values among the tracks'. A track's values now lie beside its key, and a run of one
sensor's rows is fetched ahead (3650b1d). That took off about a third, where we had hoped for two thirds: a quarter of what is left is still the wait for memory, and the
rest is ten varints and the tests of which floats are whole tenths. Giving each sensor its values for all 64 lanes in one array was simpler, but takes
4 KB a sensor, and a coast may have 10,000.

Dropping the last values altogether would cost about 20 bytes an observation for 13, and a byte in the log costs 7 ns.

## Final minutes

At Tessaly's own rate, storing a minute was a quarter to a third of history: about 12 µs for each track and replica on a crowded machine. A third of that was RocksDB, called twice for each track. A block's keys now go
in one batch, and an identity is indexed once in a quarter of an hour. A track's points are a linked list, long out of the cache, so a block's 128 lists are walked side by side (71607ba).

## Requests

**JSON.** Jackson made a parser for each line. Nearly all lines have known keys, ASCII and plain numbers, so `PlainJsonLine` reads those eight bytes at a time, guessing that the
keys come in the order of the line before. At anything else it gives up, and Jackson reads the line and words any refusal. What the fields mean is written once, for both.
A test changes lines at random, and requires that Jackson reads the same from any that the quick reader takes (b64a959).
`requests.Codecs` went from 1,201 to 1,295 ns a line to 328 to 338, and from 44 to 49 for the binary form to 26 to 27.

**Cells.** We guessed that the sines were the cost of `S2CellId.fromLatLng`. They were under a third. One position is a chain of about 150 dependent cycles, too long for the
processor to overlap with the next. With our own sines and Hilbert curve it went from 75 to 45 ns, and with the work split into two loops over the batch, to 24 (e63c2bd). In that loop the
library's table for the curve was as quick as our arithmetic, so we dropped ours. On real nodes the table had left the cache by each request, and took 40 ns, so ours is back (8e35a1a).

**What is left is the request itself**, about 150 µs of Vert.x, Netty and the kernel, flat and partly not yet compiled. The Java client sends to each node every 5 ms. We tried 10 ms for a
client with several requests under way. One pair of runs on a crowded machine suggested a fifth less HTTP, and it adds up to 5 ms to a wait that has a tight target, so it was not kept.

**Writing JSON** eight digits at a time gained 8 to 22% in three pairs of runs (215, 320 and 307 ns an update, against 198, 291 and 239). Each number's length is known only at the end of
its arithmetic, and the next field waits for it. That did not pay for the code.

## The stalls of 200 ms

[Keeping observations](stored-observations.md#packed-rows) seemed to bring them, and we suspected the storing of a segment. With method tracing on three nodes that shared four crowded cores,
at 200,000 a second, a commit's share of a segment took 0.3 ms at the median and 19 ms at worst, in 2,217 calls. Checkpoints took 25 and 61 ms, and batches 7 and 61.
Young collections took up to 315 ms in a run before the heap's pages were fetched at the start, and 41 after. So the segment is not the cause, and the heap most likely was.
In the steady runs above, the longest stall went from 662, 132 and 116 ms to 94, 91 and 110.

## A ship that is heard once

It listed no sensors, because its one report made a plot, plots have no history, and the row that showed it came later and had no report. One radar track in a hundred is first shown
by such a row too. Keeping every plot in the minute would have doubled it with clutter. `EarlyReports` holds the sensors of the tracks that are not yet shown, 3 to 6% of reports,
until each is shown or ends. They do not follow a hidden track to another shard.
