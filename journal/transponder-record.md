# A transponder is a record of its own

## The problem

In 0.9.0 a fix always had the last word over its track. An independent check showed ten wrong pictures that follow from that: spoofed, frozen, lagging and renamed transponders doubled their
craft, a shared identity hid craft at rest, and radar made a ship at rest worse. The simulator had none of these effects. With them added, half of all small worlds broke.

## The design

`Transponder` holds what one transponder has said: its times, rhythm, last fix, route, delay and credit. It rides on a track, moves with a merge, and is kept in the row's notes. `Sight` holds what
scans have said of the same track. The rules compare the two.

| class | what it decides |
| --- | --- |
| `Rivalry` | Two tracks that may have one transponder are both live only once each has been heard while the other went on. Until then the one that scans hold is live, or else the older until it is overdue. |
| `Inquiries` | A shard asks all others for each new identity, so that holds across shards too. |
| `FrozenFixes` | A position that is repeated under way is listed, and moves nothing, if scans see the craft go on. |
| `Route` | A fix that lies on one of its transponder's last ten straight legs is late by a known time. |
| `Stations` | Places that an identity keeps dashing back to, in rhythm, each have a craft. |
| `Anchors` | A ship at rest whose echo fades goes back to its fix. |
| `Partings` | A ship gets back an echo that has kept the course which its fixes left. |

False fixes get a hidden track of their own, and are not listed on the ship. They can then prove to be a second ship, with a trail, and each shard judges its own track from two rows.

Not in the row: the places that `Stations` is still counting, a `Dissent` under way, and the table of exact repeats. A takeover delays those findings, and undoes none.
