# Three studies of 0.5.0: its roofline, its collapse and its logs

These were made on e829535, before the work on 0.6.0, with three nodes on a busy AMD EPYC virtual machine. They are kept for their numbers and their failed trials.

## The roofline

A warm cluster spent 5.7 µs on an observation at 400,000 a second. Prototypes of each stage, which leave out much real work, came to 0.6. No bandwidth was near its
limit. A write with fsync after a sleep cost 130 to 225 µs of CPU, and a call over loopback 80 to 200, so the limits are instructions and wake-ups.

| stage | ns | floor |
| --- | --- | --- |
| Tracker | 2,660 | 150 in vectors, 300 without |
| Logs, peers and hand-overs | 1,005 | 220 |
| History, the table, checkpoints | 670 | 115 |
| HTTP, parsing, routing, admission | 665 | 70 |
| Encoding, and the stream | 320 | 55 |
| Collector, compilers, timers | 345 | 0 |

**The tracker was not mostly waiting for memory**, as earlier entries believed. It took 1.3 to 1.6 µs with its state in the caches, and 1.9 to 2.2 with them emptied.
It ran 8,400 operations and touched 30 cache lines for each report.

Of a mean wait of 48 ms, 25 were for the tick, 14 for the step and 2.5 for the commit. Each further record cost 2.1 ms of CPU. Cutting one at 1,000 rows or 25 ms took
the p99 from 85 to 41 ms, for 1.5 µs. Cutting as soon as the last was committed doubled the CPU, for a p99 of 57.

| tried on the real code | result |
| --- | --- |
| Tracks in order of place; a step's rows in that order | 0.95 to 0.985 of the tracker's time; no gain |
| An update's fields side by side; the index's scan in vectors | no gain; 0.98 to 0.99 |
| Skipping the filter for 37% of plots, or 58% | 0.94 to 0.97, or 0.92 to 0.94, for 3% or 6% more error |
| The JVM's usual inlining | 0.89 to 0.95, but the compiling cancels that for two minutes |
| Replicas' batches of 8,192 rows; ZGC | 0.8 and 0.6 µs more, and no better p99 |
| `precompile` | Ready in 9.0 s for 12.7, and a quarter less CPU for the start |

## The collapse under overload

**The "collapse on a used cluster" was mostly a fault of the tracker and the benchmark.** Each run reused its radars' names 1,100 km away, and the tracker kept their
old sites, which blurred every plot. With fresh names, 641,000 a second were saved where 238,000 had been.

Two real problems remained. Finding an object cost as much as 47 steady reports, and losing one 31, and nothing paced that. And closing areas left 60% of the objects
on the screen, where skipping whole scans left 99.8%.

Shedding blindly saved less, 144,000 against 257,000. Charging no misses in overload kept doubles alive. No admission policy hid the stale sites.

## The logs

Reading Ratis 3.3.0 against the thesis found three faults in moving replicas, which [our own Raft](own-raft.md) removes. Keeping stock Ratis would have kept them, and
doubled an append's CPU. The same reading found a leak of native memory in direct reads, and damage that passed for a torn tail.

One file and one fsync for all of a node's logs was timed in C. For six logs that fall due together it cut a record's CPU from about 105 µs to 42, which is a tenth of a
core for the cluster. It would let one damaged file hurt every shard, so it suits only slow disks or dozens of logs.
