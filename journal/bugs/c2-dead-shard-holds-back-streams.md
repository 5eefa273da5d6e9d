# A shard that loses its majority just after a handoff can hold back other shards in a stream that is already open

- State: open
- Kind: stalls
- Found by: a review of the documents
- Test: `UpdateStreamTest.aShardThatIsLostWithItsLastHandoffsHoldsUpNoOther`, expected to fail

It takes five or more nodes, and the loss of every replica that knew of one shard's last commits before the stream has read them. Nothing is lost or
wrong meanwhile. Views, partial snapshots, search and corrections go on. So does [a new stream](c2-new-stream-refused-beside-dead-shard.md), or one that is
resumed with the other `shards`.

A stream gives a track's versions in order, so a receiver's commits wait for the sender's. These cures were thought through, and none was built:

| cure | what stands in the way |
| --- | --- |
| Go on, and drop the sender's older rows when they come | Their reports would never be listed. |
| A transfer carries the sender's latest rows | A reader may be any way behind, and all the sender's replicas may be gone. |
| Send a track only once every replica knows of its release | One replica that is down would stop all handoffs. |
| Hold back only the tracks that crossed | This one is complete. A record must name the tracks that it adopts, and a cursor must hold those ids and a second place to replay them from. The replay needs its own encoding, under epochs that do not go down. |

The crossing tracks themselves must wait in any case, since their earlier versions are yet to be listed.
