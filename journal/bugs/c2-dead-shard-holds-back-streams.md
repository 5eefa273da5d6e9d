# A shard that loses its majority just after a handoff can hold back other shards in a stream that is already open

- State: fixed
- Kind: stalls
- Found by: a review of the documents
- Test: `UpdateStreamTest.aShardThatIsLostWithItsLastHandoffsHoldsUpNoOther`, `LostShardStreamTest`

It took five or more nodes, and the loss of every replica that knew of one shard's last commits before the stream had read them. A stream gives a track's
versions in order, so a receiver's commits waited for the sender's, and in time every shard's waited for the receiver's.

| cure | verdict |
| --- | --- |
| Go on, and drop the sender's older rows when they come | Their reports would never be listed, or would need a new kind of line, which released clients skip or fail on. |
| A transfer carries the sender's latest rows | A reader may be any way behind, and all the sender's replicas may be gone. |
| Send a track only once every replica knows of its release | One replica that is down would stop all handoffs. |
| **Hold back only the tracks that crossed** | Built. Every line is still an ordinary update, given once. |

**The fix.** A record's ledger names the tracks that it adopts, and from where. When a stream has waited a second for a silent shard, its `Bypass` reads on
ahead and gives every row but those tracks'. The ordinary merge stays where it was. When the shard is back, the merge comes to the same commits, and gives only
the rows that were held. The cursor has both places and the held ids, so the stream resumes on any node at any stage.

This cure had been put aside because the receiver may get a new worker meanwhile, and an epoch must not go down in a stream. A held row is now given under the
newest epoch that its shard has had in that stream. The row was committed before that worker began, and is part of the state that it took over, so no
deposed worker speaks. But two streams can name different epochs for that version.

**What is left.** At first this held for [only 200 tracks](lost-shard-after-many-handoffs-holds-back-streams.md). A commit that
0.9.0 wrote still waits. The held rows are read again from the logs, so after an outage longer than those reach back, the stream gets 410, as it did before.
This was tested on simulated nodes, and not on real processes.
