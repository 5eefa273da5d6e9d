# One log per shard, and one record as the whole transaction

**The problem.** An observation must be saved, applied once and published, and a failure can come between any two of
these. Kafka Streams joins them with a two-phase transaction over three topics. In our spike that cost a p99 of 1.8 s and
8.9 cores at 400,000/s, and a failed machine left transactions open for seconds.

**Options.**

| option | appends per observation's trip | why not |
| --- | --- | --- |
| Input log, changelog and output log, joined by a transaction | 3 or more, plus markers | the cost above |
| One log; inputs are appended, then a later record commits their results and the input offset | 2 in sequence | two commit delays; inputs that are saved but not yet applied must be checkpointed and replayed, and a bad one would crash every replay |
| **One log; a record admits and applies together** | 1 | chosen |

The log's cost is per append and hardly per byte: Ratis took 3.8 cores for 25 MB/s in 760 appends a second, and 1.4 for
30 MB/s in 150. So a worker cuts one record a tick, whatever it has to say.

**What the chosen design gives.** The first plan was the second row. Writing it down showed that the input offset would
always equal the end of the record, because nothing waits for the watermark. Without it:

- "Saved" and "applied" are one event, so an accepted observation cannot wait in a backlog. Only forwarded ones wait,
  whole, in the outbox.
- Replicas never run the tracker on replay, so no input can crash a shard again and again.
- The raw observation need not be in the log. Its id, its lineage and its effect are. That saves about 70 bytes an
  observation, or 28 MB/s on each of three disks at peak.

The price: raw reports cannot be read back from the cluster, so a past picture cannot be recomputed with a newer tracker.

**The fence.** Ratis stamps its current term on any append, and may lose one append and keep the next. A record names its
epoch and a sequence number; every reader ignores one whose epoch is not the entry's term or whose number is not the next.
A hash of the previous record was considered and is not needed, provided that no epoch ever gets a second worker. So a
failed append ends the epoch, at the price of an election. The rule needs no state but the last position, so the update
stream applies the same function to entries that it reads back from disk.

**Dependencies between logs.** A commit carries a whole vector of foreign sequence numbers, not only the direct cause. With
direct causes only, a client that narrows its stream to shards 1 and 4 would see a track go backward when it travels by
way of shard 2. Forwarded observations add no dependency, as they have no published past.
