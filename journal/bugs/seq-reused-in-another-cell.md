# If a sensor gives one `seq` to two different reports, both can be kept

- State: open
- Kind: data
- Found by: a review of the journal
- Test: `ShardReplicaTest.anIdIsListedOnceThoughItIsReusedFarAway`

Ids are kept by 18 km cell, so a reuse is refused only within one. Neither report is lost or applied twice, but one id then names two.

Searching a shard's other cells would cost every out-of-order report a look-up in each, and still miss other shards. A full fix needs one owner for each sensor's ids, and so a second commit for every report. It was not built.
