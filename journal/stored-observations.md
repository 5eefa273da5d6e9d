# Keeping every observation

**The problem.** Only an observation's id was kept. One that came more than 2.5 s behind its track reached no filter and no trail, so
what it said was lost; in `tessaly-storm` that was 14% of all reports. Nobody could ask afterwards what the sensors had reported.
Keeping them has to be cheap on three replicas at 400,000 a second, take about 16 bytes each, and give one ship's hour, out of
500 million observations, within a second.

| design | why not |
| --- | --- |
| Store each record's batch as it is, with an index by track | A ship is in 10,000 records an hour, and every replica would keep an index entry for each observation. |
| File the batches by sensor | A ship's four radars are a tenth of the coast, so its hour means decoding 50 million. |
| Each replica sorts by track and encodes again | Perhaps 11 bytes, but it is all done three times, and in pauses of tens of milliseconds. |
| The worker sorts later, and sends the result through the log | Each observation is in the log twice. |
| **The worker encodes once, into 64 lanes by track; replicas append the bytes** | Chosen. |

Only the last was built; the others were compared on paper. It works because the fence gives every replica exactly the worker's
records, in order, so an encoding may depend on earlier records. A new worker simply begins a new segment. A field is written
against the last value of the same sensor or the same track in its lane. Tenths and hundredths are counted; any other float is kept whole.

**Forwarded observations** are written by each shard that handles them, without a track until the last. The alternative was to read
outboxes, which needs a consistent cut across two hops. With copies, the record that admits an observation holds it, and a reader only
has to drop duplicates, which sorting puts side by side.

**A column family of its own.** In the trails' key space, each flush would overlap a quarter of an hour of observations, and compaction would
rewrite them. Alone, their keys only rise, so files are moved and never rewritten. Expiry drops whole files, because a range tombstone
would overlap everything. An hour of Tessaly took 6.6 GiB on disk.

**The budget.** "Observations expire first" taken literally leaves them nothing once trails have filled the budget, which at Tessaly's size
is after 40 hours. So they keep a quarter of it.

| data | bytes an observation |
| --- | --- |
| `tessaly-storm`, in a cluster's log, with the index and the forwarded copies | 13.7 |
| California AIS, several receivers, 188 ships | 13.3 |
| New York AIS, thinned to a report a minute or fewer | 23.6 |
| 47 s of Danish AIS, two reports a ship | 32.1 |

The real recordings were encoded alone, with a track for each identity. Sparse traffic costs more: a segment lasts five minutes at most,
and each one names its tracks and gives their first values in full.

**Reading.** `testing/benchmarks/run history.ReadObservations --fill`, on one node with six shards and an hour of Tessaly, on a
32-core virtual machine whose load average was 30 to 65. Each row is 20 reads; the files were probably in the page cache.

| read | lines | median ms | worst ms | with 25,000 a second arriving: median, worst |
| --- | --- | --- | --- | --- |
| a track's hour | 14,000 | 272 | 525 | 455, 750 |
| an identity's hour | 5,000 | 219 | 432 | 258, 527 |
| five seconds of the harbor mouth | 20,000 | | | 482, 791 |

Ingest's p99 there was 44 ms without the reader and 235 ms with it, but the reader also ran the simulator on that crowded machine. On a quiet
8-core machine with 1.9 GB stored and 50,000 a second arriving, reading tracks back to back left each second's p99 at 33 to 62 ms, against 34 to 70 between the reads.

**Wrong guesses.** We expected the encoder to take 80 ns an observation. In the first profile it was 2.6% of the nodes' CPU, a ninth of the tracker's:
a step has about 500 observations, and the tables have left the cache since the last. The first fix was to read them ahead in short loops.

**Checked.** `faults kill amid-moves empty-disk reboot-all amid-checkpoints --objects 8000 --read-back 100000000` read every
observation back, 0.6 to 1.7 million a case, and found none missing, twice, changed or under another track.

## Packed rows

With observations in it, a record took 106 bytes an observation, and 87 of them were track rows. A stream's reader may start at any record, so
a row cannot be written against its track's last one, which a late reader does not have. Rows are written against the row before in the same
record. Velocity, error and altitude are rounded to 1/128, in transfers too, so that a version reads the same everywhere. The tracker's memo,
32 bytes that only a new worker reads, comes when a track's standing changes, while it is young or tentative, and else every 4 s: on 22% of rows.

| bytes an observation, `tessaly-storm`, 75 s, seed 77 | 66cd35d | just before 919870b |
| --- | --- | --- |
| rows | 87.1 | 24.9 |
| observations | 13.8 | 13.7 |
| lineage | 2.3 | 2.2 |
| saved ids | 1.3 | 1.5 |
| transfers | 0.6 | 2.8 |
| sensor models | 1.0 | 2.3 |
| all | 106.2 | 47.7 |

Other changes landed between the two, among them the moving of cells into ranges, and the last two rows grew. Writing ids once for both
lineage and ledger would save 1.5 bytes, and would have each standby compute every observation's cell. It was not built. Decoding the rows
costs the three replicas 1% of the nodes' CPU.

**What it costs.** Ten 8-core AMD EPYC virtual machines each ran two variants of 919870b, three nodes and the checker on one machine:
`check --scenario tessaly-storm --objects 30000 --seconds 100 --warm-up 40 --no-score --scrutiny stream`, four runs a variant. The machines
differed by more than the variants do, so the CPU figures cannot rank them.

| variant | cores | p99, ms | longest stall, ms | a node's log, MB |
| --- | --- | --- | --- | --- |
| 0.4.0 | 1.86, 1.68, 2.97, 2.56 | 41, 42, 59, 59 | 57 to 88 | 570 |
| no observations, plain rows | 1.49, 2.67, 2.23, 1.75 | 44, 58, 69, 57 | 65 to 132 | 650 |
| observations, plain rows | 2.27, 1.96, 2.23, 1.82 | 63, 58, 74, 64 | 190 to 217 | 750 |
| observations, packed rows | 2.39, 2.58, 1.75, 2.74 | 74, 76, 53, 115 | 217 to 255 | 315 |
| the same, with a backup every 10 s or so | 2.42, 1.77, 2.02, 2.15 | 112, 55, 107, 78 | 149 to 329 | 315 |

On the slowest machine both of its variants, the second and the fourth, missed the 3 s promise over the whole run and refused 1.6%; 0.4.0 refused as much on another.
Keeping observations brought stalls of about 200 ms. We suspect the 4 MB that every replica stored in one call, all at the same moment, and
now spread that over 20 commits. That change was [timed later](bytes-path.md#the-stalls-of-200-ms), and the rows have since become columns. The larger checkpoints, which hold the open segment, are the other suspect.

**What remains on every replica**, as shares of the nodes' CPU in a profile of that storm: recording trails 2.8%, writing a final minute 3.5% in
a half-minute that had one, the table of tracks 1.3%, appending observations 0.7%, saved ids 0.5%. Reading ahead in the open minute took the first from 3.5%,
which is within the noise of that machine. Most of a final minute is one store write for each index key, and objects for each point.

## Backup

A copy of the data folders would only fit a cluster with the same shards, and [cannot be trusted to vote](vote-gate.md). A backup is therefore
of segments, minutes and tables, and a restore sends each through some shard's log. Any shard will do, since every read asks them all. The listing
names the lengths of the open segment's lanes, so the observations are those of one moment however long the copy takes. A restored cluster's
track ids start from a number made from the time, above any that another cluster can have reached.

We backed up three nodes five times during and after a storm of 10,000 objects, killed them, deleted their folders, and restored into two
nodes. The export of 2,263,905 observations had the same checksum. Of 200 trails, 10 differed. In nine, two shards each had a point for the same
millisecond, and the shards' order decided which stood; a rule now does. The tenth had one more point at its end, and we did not find out why.

## Plots as columns

Encoding observations took 270 ns, measured and scaled [as here](summaries.md). We believed that it waited for memory, so we first rewrote the encoder to take one pass, with a table of
tracks a fifth the size. It gave the same bytes, 3 to 10% sooner alone and no sooner in a cluster (287 to 316 ns), and was dropped. The encoder is bound by its instructions: ten varints and three tests of a float.

| on one recording of 67,000 a second, side by side | time, against the old encoder's | bytes an observation | a search for one ship reads |
| --- | --- | --- | --- |
| One by one, in 64 lanes | 1 | 13.0 | a 64th of a segment |
| Plain columns in order of arrival; a prototype that takes all floats for tenths | 0.23 | 11.0 | all of it |
| **A sensor's runs of 96 plots or more as columns, in 8 lanes by track; the rest one by one** | 0.6 | 12.6 | an eighth |

Over four fifths of Tessaly's reports come in such runs, in a storm too. Short runs and named reports stay as they were, since a block of two rows would be all header. Blocks lie in the same lanes
and use the same index, so the store and backups did not change. In a cluster, encoding went from between 263 and 282 ns to between 172 and 178. Packing narrow columns in twos, and lineage a byte at a time, took the rest of
the record from 120 and 125 to 106 and 115.

**The price is a slower search for one ship.** With an hour of Tessaly on one node, a track's hour took 691 ms at the median and 1,415 at worst, for 442 and 1,043. An identity's took 240 for 288, and
five seconds of the harbor mouth 612 for 1,093. That was one run each, on two 8-core machines, with the files in the page cache.

**The floor**, on the roofline's machine, is about 75 ns for the whole record: 27 for columns, 10 to index their tracks, 30 for the rows' 14 columns and 8 for lineage and ids. On that scale the record went from 260
to 190, which misses the aim of 110. Plain columns would reach about 120, but need an index of rows by track, whose 3 or 4 bytes an observation would by our count cost what they save.

## Reading back at a high rate

At 400,000 a second a page of 50,000 lines is an eighth of a second, and late reports made each page decode half a minute of segments. A shard now makes twelve pages at once for a reader that goes on, and keeps them for 20 s.
They come from finished segments only, and each page still scans the newer ones, so it misses nothing. Blocks are passed over by their times, and sorting is by radix.

| `cluster/reads.py --rate 400000 --seconds 80`, three reads each | before, s | after, s | CPU before; after, s |
| --- | --- | --- | --- |
| 5 s of everything, 2.0 million lines | 19.8 to 23.0 | 7.5 to 8.1 | 76 to 92; 15 to 19 |
| A minute of the harbor mouth, 630,000 lines | 8.8 to 10.4 | 2.8 to 4.0 | 33 to 38; 5 to 11 |

Those three changes were not timed apart. One reader gets 260,000 lines a second, so it cannot keep up with such a load.
