# The main job and its size

**The problem.** Before any design, we had to say what is being made fast, and what does not count.

The main job is to turn live observations into one deduplicated picture. The first figure is the 99th percentile from a
sensor's first send to a client seeing the observation applied, at storm peak, also while a node fails. The second is
observations per CPU second, summed over all nodes. Neither counts in a run that breaks a promise, refuses over 1% of
timely reports or misses the floors on picture quality.

| | objects | observations/s | officers | nodes |
| --- | --- | --- | --- | --- |
| Tessaly | 60,000 | 150,000; 400,000 in a storm, also with one node down | 200 | 3 of 8 cores |
| Scale-out | 1,000,000 | 4,000,000 | 2,000 | up to 48 of 4 cores |

**What we knew going in.** Spikes made before the project, each a single run on a shared machine:

| spike | result |
| --- | --- |
| Kafka Streams, exactly-once, fsync, trivial processing, 400,000/s | 8.9 cores, p99 1.8 s |
| the same, tuned, losing a machine | stalls of 5 to 12 s |
| replicate and fsync 30 MB/s on three nodes, no consensus | 0.4 cores |
| a prototype tracker, 60,000 objects | 1.56 µs an observation, so 0.65 cores at peak |
| the same tracker's state | 326 bytes a track, 28 MB in all |

**What followed from it.**

- The floor is about 1.1 cores, so a goal of 3 leaves under 2 for consensus, transport, parsing and publishing. That rules
  out an object per observation anywhere on the path: batches are arrays from the socket to the screen.
- Waiting out 30 s of disorder cannot meet a 3 s promise. Reports are applied as they arrive, and the watermark only
  refuses late reports and finalises history.
- Filter state is small. The gigabytes are history, which a takeover does not need to read.
- Gating a harbor of 5,000 objects took 1% of a core with a spatial index. A cell is hot because of its rate, not its
  crowding, so the balancer works on rate.
