# Alerts have a stream of their own

**The problem.** Every console polled `/v1/emergencies`, which read the tracks of the whole world. So each node with an officer mirrored every shard, to learn of a few alarms a day.
Alerts also need more than that gave: every version once, a cursor that resumes on any node, and no read older than one that a client has seen.

| option | why not |
| --- | --- |
| Filter the update stream's commits on the reading node | It fetches every remote record whole, which is the cost to be removed |
| The update stream's merge, over records stripped to their alerts | It orders by a commit's dependencies, which every handoff of a track adds to. An alert would wait for shards that it has nothing to do with, and for ever if one is dead |
| A table of past versions in each shard's state | One more thing in the checkpoint, when the log already has them |
| **A replica filters, and each version waits only for the one before it** | chosen |

A replica keeps the last 2,000 changes to each shard's alerts in memory, and reads older ones from its log. A node with readers loads each shard's table once and then long-polls its worker, twice a second when nothing happens.
An answer with no alert is a log position. All the node's readers share those copies. A read takes a barrier on each shard and waits for the copies, so an acknowledgement needs no wait of its own: once it is committed, every read has it.

**Order.** An alert moves with its track, so its versions lie in several logs. Each version names the commit of the one before. The stream holds a shard's next change until its cursor covers that commit.
If that commit's shard has no quorum, the choice is between hiding a live shard's alerts and leaving a version out. It leaves the version out, and notes a *floor* in the cursor, so that the older one is not given when its shard returns.

**What failed.** A model of four nodes, in which alerts move between shards several times a second, found four wrong guesses in the first version:

1. Giving up on an earlier version after a fixed 1.5 s. One cut-off replica was enough to skip versions of a healthy shard, and each held change waited anew. It now gives up only when a barrier on that shard has had no answer for 2.5 s.
2. Dropping a floor once the cursor passed the version before. A still older one could be waiting on a third shard; 4 of 900 runs showed a version going back. A floor now goes only when the cursor has passed a barrier on every shard.
3. Taking a list's cursor to be closed. A copy runs on past its barrier, so the list can have a version whose forerunner the cursor does not cover. Such alerts start with a floor.
4. Giving a returning shard's own table to a stream that began without it. An alert that was between two shards was in neither. The stream then repeated the whole list, until it [learnt what its client lacks](joining-a-stream.md#alerts).

After these, 600 seeds of each of the three scenes pass. `AlertPictureTest` runs 12, or more with `-Dseeds=`.

**On real nodes.** Three senders raised ten alerts a second, half as calls and half as beacons' reports. One officer listed and acknowledged, and eight streams resumed from node to node.
All the processes shared three cores of a busy machine, so the times, from the first send to a stream's cursor, are upper bounds. Each is one run.

| cluster | phase | p50 | p99 |
| --- | --- | --- | --- |
| 3 nodes, 10,000 observations a second | calm | 71 ms | 339 ms |
| | a node killed | 75 ms | 152 ms |
| | it returns | 74 ms | 1.6 s |
| | a node paused for 8 s; the senders wait 2 s for it | 69 ms | 2.2 s |
| 7 nodes, no other traffic | calm | 286 ms | 469 ms |
| | two of seven shards without a majority; only 4 alerts, as the senders then waited on those shards | 2.5 s | 2.6 s |

Each of the 875 casualties had one alert, every stream had every version once and in order, no list was older than a stream or an acknowledgement, and the two dead shards were named.
The first run showed a fault in the deciding half instead: during a shard's repair, every record gave each open alert a new version, and a stream had 200,000 lines for 335 alerts. The streams fell up to 50 s behind, but kept their order.

**Feeds.** They used to renew a late signal as an observation of the present, and to offer a call every 2 s until it had a track, for 15 minutes and from memory. Now that the cluster stores a call for good, a feed posts it until it is answered once, from a file.
Its decoders still put a call at the craft's last position and mark later ones, because `decode` and `track` have no cluster to do that.

**Backups** carry the alerts as one more table, so the commands needed no new kind of item. An alert that the cluster no longer has stays in the backup.
