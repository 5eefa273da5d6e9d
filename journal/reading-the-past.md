# Reading the past faster

**The problem.** Of ten minutes at full load, 0.9.0 exported all 92 million observations in about ten minutes, the harbor mouth's in 24 s and an empty box's in 2.5 s. It played the coast back in 26 to 32 s.
The aims were 40, 2, 0.1 and 3 s. **None of them has been shown to be met**: all figures here are single runs on three cores of a busy machine, with less data.

## What changed

- A segment lists the squares of 3 km that it touches, in its last index lane, and a small box passes over the others. Each entry has a lane number above 127, which makes 0.10.0 read at worst one lane too many.
  Working the squares out at the first read needed no format, but leaves that read as slow as before.
- `export` reads slices of time side by side, up to twelve, through up to four nodes. A slice's length follows from an earlier slice's size.
  It begins with one, and halves their number when a page takes over 3 s, since a laptop can have more cores than the nodes have to spare.
- A small box lets each shard fill a whole page, since only one or two have anything.
- Lines are written with `JsonBytes`, to the same bytes.
- A shard that cuts a playback short sends no tracks, since it is asked again anyway.
- The gateway remembers how long a page was, and asks for the next one only once. By itself, in one process with 36,000 tracks, a page took 1.56, 1.39, 0.46 and 0.90 s of CPU, in turn with 1.50, 1.16 and 1.19 without. That is too noisy to call.

## Through three nodes

About 150 MB of observations on each node, and 15 minutes of 60,000 trails. Both builds read the same folders, and gave the same checksums for the exports and the same sizes for playback. The client shared the nodes' three cores.
Each is a second run after a start, except the third.

| read | before: s, and the nodes' CPU s | after |
| --- | --- | --- |
| An empty box | 3.7, 11.1 | 0.18, 0.6 |
| The harbor mouth, 98 MB of lines | 8.9, 9.3 | 4.9, 5.6 |
| 15 s of everything, 366 MB | 17.8, 17.5 | 10.9, 15.6 |
| Five minutes of the coast's playback, 224 MB | 12.0, 16.9 | 16.1, 19.8; in another run 13.3, 12.1 |

The compiler is much of that CPU. The changes were not timed one by one, and the builds differ in other work too.

Playback's profile is flat. Two fifths are the gateway's, on one thread: it joins each track three times, and writes 45 MB for a minute. A page of one minute also decodes four, since it needs the minute before, twice, and the one after.
Reaching 3 s needs a smaller form than JSON, and pages that do not repeat 60,000 tracks.

## With no cluster

A minute of everything, 8.8 million lines, from a folder:

| | s | CPU s |
| --- | --- | --- |
| Slices, and the new writer | 18.0 | 39 |
| And copying by columns, sorting by time and sensor without comparisons, and masks by time | 20.9 | 45 |
| And huge pages, with regions of 32 MB | 14.7 | 34 |
| Instead huge pages, the parallel collector and a young generation of 1 GB | 9.2 | 22 |

The first two ran under the profiler. The second step took a fifth off its samples in Java, and nothing off the time: half of that went on page faults and collections, which the profile does not show. The launcher now sets the last row.
That is 2.5 µs a line, so 92 million in 40 s would take six such cores, if it scales.

## A month in the archive

`month.py` writes 30 days of made-up trails through the product's own uploads, into a folder, and reads them through one of three nodes. The second row ran beside other tests.

| ships | archive | one ship's month by the minute, s | a corridor's week under 3 knots, s |
| --- | --- | --- | --- |
| 60 | 0.11 GB | 2.8 (the first read), 1.1, 1.1, 1.3 | 0.7, 0.3, 0.3 |
| 600 | 0.97 GB | 5.6 (the first read), 2.1, 2.2, 1.4 | 3.1, 1.7, 2.1 |

Every month had all its 43,195 minutes. The corridors' answers were not checked. The full load has a hundred times as many ships. A ship's month reads about as many blocks at any rate, but larger ones.
The corridor grows with the ships near it, and goes page by page on one thread, so expect a minute or more there, against an aim of 10 s. Reading its days side by side is the next step.

## Beside the live picture

`past.py` has completed once, with 2,000 objects and 15,000 observations a second, at low priority on three cores. The median second's p99 was 64 to 100 ms beside each read, and 301 ms in the worst second.
The minute with no read, at 194 ms, included the cluster's start, so it is no fair comparison. The load lasted 135 s, and the exports with no cluster were empty: no segment had ended by the last upload.
Run it at its default size for the real figures.

## What the archive costs

Uploading 1.3 GB of observations took 112 s of CPU, about 1.1 µs each. At 150,000 a second that is a sixth of a core for the whole cluster, on threads of its own. Copying by columns took a benchmark from 1.06 to 1.30 µs down to 1.0.
What is left is spread: gathering rows by place 28%, encoding 21%, decoding 19% and compressing 7%. Storing segments as they are would cost almost nothing, and a box would then fetch a whole shard.
The CPU of the replicas' own history, 3% of a node, was not worked on.
