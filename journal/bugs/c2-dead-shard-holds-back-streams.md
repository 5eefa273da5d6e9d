# A shard that loses its majority just after a handoff can hold back other shards in a stream that is already open

- State: fixed
- Kind: stalls
- Found by: a review of the documents
- Test: `UpdateStreamTest.aShardThatIsLostWithItsLastHandoffsHoldsUpNoOther`, `LostShardStreamTest`

It takes five or more nodes, and the loss of every replica that knew of one shard's last commits before the stream has read them. Nothing is lost or
wrong meanwhile. Views, partial snapshots, search and corrections go on. So does [a new stream](c2-new-stream-refused-beside-dead-shard.md), or one that is
resumed with the other `shards`.

A stream gives a track's versions in order, so a receiver's commits wait for the sender's. These cures were thought through, and none was built:

| cure | what stands in the way |
| --- | --- |
| Go on, and drop the sender's older rows when they come | Their reports would never be listed. |
| A transfer carries the sender's latest rows | A reader may be any way behind, and all the sender's replicas may be gone. |
| Send a track only once every replica knows of its release | One replica that is down would stop all handoffs. |
| Hold back only the tracks that crossed | A record must name the tracks that it adopts, and a cursor must hold those ids and a second place to replay them from. The replay needs its own encoding, under epochs that do not go down. |

The crossing tracks themselves must wait in any case, since their earlier versions are yet to be listed.

**The last cure is not complete either.** Say that a shard adopts a track in one epoch, and then gets a new worker. The track's update must wait for the lost commits. The
shard's later updates must wait for that one, since an epoch never goes down in a stream. Giving it under the new epoch would name the wrong worker, and differ from other streams.
The nodes that take a shard's majority with them mostly had other shards' workers too, so this is the usual case. Only more copies of the lost commits can help it.

A simpler form was written: the record names its arrivals, the cursor lists up to 500 held tracks with their first versions, and a resumed stream reads the logs again for them.
It was never compiled or run, for lack of time, and is not in the project. It would free only the shards that keep their workers.

Sending a track only once every replica that answers knows of its release was weighed too. It narrows a window of milliseconds, and makes each handoff wait for the slowest replica.
