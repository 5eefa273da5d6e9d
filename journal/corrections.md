# Corrections

**The problem.** A supervisor's correction must go through the log, happen once, say who made it, and last.

| option | for | against |
| --- | --- | --- |
| A new message, ledger entry and cargo | Plain types | Its own routing, retries, removal of repeats, storage and backup |
| An observation from a reserved sensor name | All of that exists, and is tested under faults | The order is text in the `identity` field |

We took the second, without building the first. For a merge across shards, the track is handed to the survivor's shard, with the correction forwarded in the same parcel.

Ending a track does not end its reports, which would start it again in 5 s. So it goes on under a new id, unseen, for at most 10 minutes, in case the supervisor was wrong.
A corrected identity is only a label on the published row. Binding it in the tracker would have shut the ship's own fixes out of its track, and made a double.

My first design of a merge always hid the reports of the track that was merged. For the commonest case, a ship that came back under a new id, that would have hidden the ship.
A survivor that has fallen silent now carries on as the other.

## A correction must do no harm

That design asked only once whether the survivor had fallen silent. If it did so later, a ship that was still reported left every screen for ten minutes. And nothing but one flag
marked the hidden track, so a track that a new worker started on the same ship took it over, and the correction was undone.

The hidden track now knows which id it stands for, and which track survived. A row had no room for them. A larger row would have cost every update, so a corrected track's memo gives up its
full covariance for a round one instead. The same room keeps the identity that a relabelled track's transponder sends. The survivor may be in any shard, so that shard is sent the hidden track's ghost, and answers with the survivor's.

An undo finds the hidden track in the picture by that id. The object returns under a new one, because an id that has ended is final.
