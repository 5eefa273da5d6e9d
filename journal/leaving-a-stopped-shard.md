# A craft that leaves a stopped shard's water

**The problem.** A shard that has lost its majority can neither hand its tracks over nor end them. Its neighbour started a second live track for each craft that sailed out, and both stayed until the shard returned.
A ghost barred the new track for 6 s, and a new track beside an unreachable shard was hidden for 12 s. Neither came into play unless a transfer to that shard happened to be waiting, since nothing else told a worker of the stop.

| option | why, or why not |
| --- | --- |
| Take a stale shard's tracks off the views | It leaves the better track live. But the stream has only committed updates, and nobody but a track's owner can give it a version. Its readers would still have two. |
| Read the stopped shard's tracks from a replica that is left | It would tell a ship that was there from one that was not. But no replica may be left, and the rows would have to be carried to every neighbour. |
| Keep the new track unconfirmed until the shard is back | Chosen. It holds for every reader alike, and needs nothing from the stopped shard. |

## The design

Gossip calls a shard stopped once no leader has reported on it for a second, and a worker then treats it as unreachable. `StoppedShards` looks astern of each track that is first live, or newly named, as far as the craft can have come unseen.
If stopped water lies there, the track notes that shard, and is unconfirmed until the shard has been back for 5 s. The note goes with it through takeovers and handoffs. The returning shard's track is then merged, doubted or ended by the usual rules.
This replaced the 12 s of hiding.

**The cost.** Such a craft is on the screen, but not live, for as long as the stop lasts. Zones judge it after 30 s and ten updates, as any unconfirmed track. A casualty is exempt, and can be live twice.

## Numbers

Twelve seeds of `tessaly` with 4,000 objects, on four trackers with cells of 4 km, so that edges ran through the harbor. One tracker stopped for 60 s. A double here is an object that had firmly fed both a stopped and a running live track for over 10 s.

| | doubles | objects with a live track |
| --- | --- | --- |
| 0.13.0 | 638 | 97.08% |
| New tracks and newly named ones are unconfirmed | 68 | 96.90% |
| So are nameless tracks that coast into stopped water | 50 | 96.85% |

The last was not kept: it demotes craft that were never the stopped shard's. In those of the rest that were read, an older track in a crowd had lost its own ship and passed to one that came out.

On five real nodes, two named and two nameless ships left a shard that was stopped for 40 s, once by killing its worker and once by pausing its followers. None was live twice on a view, on the stream or in `/v1/tracks`.
All were live again within 10 s of the nodes' start. A fifth, which appeared during the stop and sailed toward that water, was live at once.
