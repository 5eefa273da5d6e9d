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

## Results

Broken worlds of 500, from seed 541001 and without `wrong-merge`. These seeds were read while tuning. With no new effect, about 25 of 500 break. Each effect befalls 70% of the craft that it can, so
the rest include cases that no tracker can get right, such as a spoofed flight with two identities.

| `worlds --with` | 0.9.0's tracker | now |
| --- | --- | --- |
| `spoofed-fixes` | 276 | 106 |
| `frozen-fixes` | 250 | 89 |
| `new-identity` | 119 | 53 |
| `drifting-fixes` | 174 | 151; 172 without `Partings` |
| `lagging-receiver` | 57 | 46 |
| `placeholder-identity` | 44 | 44, since few of those craft rest and state no velocity |

"Now" also has the other changes to the tracker since 0.9.0, and the faults of the first four rows begin a little later for craft that come in mid-run.

| | 0.9.0 | now |
| --- | --- | --- |
| `faulty-transponders`, 4,000 objects, 4 runs: live twice for over 10 s, a run | 29.75 | 5.25 |
| Wrong names; named objects with no name, % | 0.31; 1.03 | 0.14; 0.21 |
| Id switches an hour | 1.66 | 1.01 |
| `real-coast`, 60,000 objects, 6 trackers, seeds 54101 and 54102: live twice for over 10 s, a run | 0.5 | 0.5 |
| With unconfirmed tracks counted in | 104.5 | **116** |
| Live, %; id switches an hour | 99.55; 0.29 | 99.57; 0.28 |
| Wrong names, % | 0.03 | **0.04** |

On a third of that coast, the tracker just before this change had 118 such spells in two runs, and after it 119. Of 2,000 plain worlds, 94 broke just before it and **103** after, the other changes of those hours included.
Most of the new ones are boats that leave a berth, or state a false speed of zero.

On three real nodes, six ships were spoofed by 3 to 700 km, frozen or renamed, and a node was killed. None was live twice, the five that kept their MMSI kept their ids, and all of those said `parted`.

## Rivals under a shared identity

Once two tracks had been heard in turn, `isShared` switched `Rivalry` off for all with that identity. Two wild fixes on one hidden track were enough, and a false position was then live beside its craft.
Now every pair is weighed, and `isShared` only keeps a lost fix from counting as a new beginning. A track that has given way also needs more than one fix, or a far-off one, to be live again.

| `worlds`, on 200 new seeds | broken | live twice | absent | misplaced | live, % |
| --- | --- | --- | --- | --- | --- |
| `--seed 9910001 --without wrong-merge --with spoofed-fixes,frozen-fixes`: before | 36 | 19 | 11 | 12 | 96.87 |
| after | 31 | 13 | 11 | 11 | 96.83 |
| `--seed 9920001`: before | 12 | 3 | 9 | 3 | 96.65 |
| after | 12 | 3 | 9 | 3 | 96.68 |

One absence went and one came. In 9910115 two boats share an identity and are both spoofed, and one's track is now taken for the other's. Never voiding a successor under a shared identity did not mend that, and added second tracks.
Shards still do not show each other two tracks that are both known to be shared, unless they lie near an edge. These runs had one tracker.

## What failed

- **Disbelieving every unseen successor of a track that scans hold.** A ship in a shadow, whose track a boat has carried off, draws the same picture. The fixes must also have jumped.
- **Calling any fix a jump that its track did not take.** A false velocity or a far antenna keeps fixes from their track too. Their new tracks were never merged, and a full coast had 151 spells with unconfirmed
  tracks. Small runs did not show it. A fix that lies on its own ship is now no jump.
- **`Partings` by the last plot alone.** It took a boat that drew away from an unseen ship for that ship, and fired four times on 32,000 sound objects. With the test of the route it fired on none, and cures half as many.
- **Dropping a stated velocity that repeats exactly.** With every transponder stuck, spells of over 3 s fell from 10 to 3 in eight runs. But ships that truly hold their course were then drawn off by boats, and long
  hulls doubled in turns. Such a velocity is now only belied sooner, which was not measured by itself.
- **Keeping every ship at anchor live through a fade.** In anchorages it lived on its neighbours' plots, and wrong names in `fickle-echoes` rose from 0.14 to 0.45%. Tests of crowding gave 0.24 to 0.31, and asking
  for 100 m of clear water 0.32. With 160 m it was 0.13, so the gain is in open water only.
- **Stations at the second visit.** An aircraft that circled became five. It takes three visits in rhythm, an abrupt hop, and one sensor, since a relay repeats places too.
- **Letting any track's route overrule a namesake.** Two wild fixes made a false leader, and the true track was ended as its laggard. A leader needs five fixes.

## Not done

No older rule has been deleted yet, so the package has grown by some 1,300 lines. `Namesakes` and the wake tests of `Relays` overlap with `Rivalry` and `Route`, and each should be switched off in turn and measured.
A late fix is only set aside, and not used at its true time. A hull still has no one likelihood for its ends.
