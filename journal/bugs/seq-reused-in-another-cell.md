# If a sensor gives one `seq` to two different reports, both can be kept

- State: open
- Kind: data
- Found by: a review of the journal
- Test: `ShardReplicaTest.anIdIsListedOnceThoughItIsReusedFarAway`

Ids are kept by 18 km cell, so a reuse is refused only within one. Neither report is lost or applied twice, but one id then names two.

**Tried:** searching a shard's other cells. The test passed, but with a radar over 20 cells each out-of-order report took 700 ns in place of 30, and other shards were still missed, so it was undone.
 A full fix needs one owner for each sensor's ids, and so a second commit for every report. It was not built.
