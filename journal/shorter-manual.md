# A shorter manual

The README and `docs/` had grown to 24,900 words, against an aim of 17,000. Each fix had added a sentence for its own case, so the
pages on guarantees and on the interface read as lists of exceptions.

| option | verdict |
| --- | --- |
| Shorten each sentence | No. Many were already too terse for a newcomer. |
| Move the details to further pages | No. The reader has as much to read, in more places. |
| State each rule once, and put an endpoint's details in its OpenAPI description | Chosen: about 16,200 words, and some 600 more in OpenAPI. |

## What the old pages had wrong

- They called two misses limits by design: a worker's cap of 500,000 tracks, and distress that waits in a body of over 32 KiB.
- One paragraph said both that a watch list takes IMO numbers and that it does not. It does.
- The steps for a release said to raise `StateFile.FORMAT`, which would forbid going back. Levels have replaced that.
- The picture of the console had no zone and no alert. The demo has both: with 4,500 objects, in one run, its first alert came 7 s
  after it printed its address, and five came in the first minute.

## Reasons that left the manual

- A strained worker rations the tracks that it starts in new water, since most of what a birth costs comes seconds later. A step leaves
  its reviews to the next after 100 ms, since distress and refusals wait for it.
- A gateway asks all of up to 12 shards for repeats, since that costs less than finding a body's areas.
- Reports that a gateway passes on have a connection of their own, so that they take at most half of a link.
- A spare shard's log stays, since history and readers name it.
- A shard asks all others for each new or silent identity, since a false position can lie anywhere. `dark` waits for a silent shard for
  the same reason.
- A track's last 24 plots are not in its row, so a takeover puts off the merge of a hull's two tracks by a few scans.
- A log's only replica fsyncs a receipt after each write. It has no peer to tell it a lost write from a torn one.
- A vouch, or a reboot of all members, begins a new era, since every disk may be old. Nothing of an earlier era is discarded unless the
  new history is shown to hold it.
- The level is in each node's `cluster.state` and each shard's log, so that a vouch cannot lower it. The archive follows no level, since
  no earlier release reads it and no log refers to it.
- A converted record keeps the version of its origin, since history must build from it the minutes that its release had shown.
- BBR is advised because under Reno, 0.1% of loss holds a link with a round trip of 20 ms to about 22 Mbit/s.
- A `tick_ms` of 50 saved about 15% of the CPU at 400,000 reports a second, and added about 30 ms to p99.
- A feed keeps a ship's own dead reckoning, since it may be all that is heard of her. A Mode S reply has no checksum of its own, so a
  doubtful emergency needs a second reply.
- `DuplicatesLinger` sees only doubles that were merged in the end, since the cluster does not know the truth.

## The formats that 0.11.0 added

| from level | format |
| --- | --- |
| 1 | Squares in `Lanes`; the channel `locate`; an optional section of `TableChanges`; optional pieces 80 to 82 and 85; bytes at the end of a `Testimony`, of `RollCalls` and of a cursor that lacks a shard; the tables `audit` and `audit-dropped` |
| 2 | `Cursor` version 5; `AlertCursor` version 66; `Grant` version 3; ten records in flight; `Aside`, `Heed`, `ArchiveTrouble` and `Bulletin`; the channel `bearings`; the controller's tables `layout`, `last-known`, `sign-in`, `sessions` and `orders`; shards' tables 5 to 8; further causes and sections of an alert |

## What a second reading found

The old and new pages were compared one by one, and held against OpenAPI and the help of seven commands. Only some new sentences were
checked against the code: the class names, the heap's size, the levels and the audit log. No example was run.

- Several promises had lost their reach: one alert through merges, webhooks after any outage, no secrets in the audit log, and an old
  release leaving newer data alone. They are back, as are the formats of exports and incidents.
- Three sentences said too much: that overload never refuses distress, that the Java client resends until an outcome is known, and that
  any backlog without times is refused.
- Both texts left out that the launcher caps a large heap at 40% of the memory, and gives none to a node on loopback.

## Corner cases that left the manual

These are as the manual of 0.11.0 gave them.

### The tracker

- If about half of the scans show a long hull's middle, one of its two tracks is unconfirmed. One likelihood, `Ends`, fuses a scan's two
  plots and judges two tracks that may share a hull. A track lies at the antenna.
- When fixes and echo part by degrees, the named track is unconfirmed until scans see it again. So is one of a flight's two tracks.
- Two tracks that may share a transponder are both live only once each has been heard while the other went on.
- A settled track filters about once a second, and sums its plots in between. Its memo is written every 16 s, any other's every second.

### Alerts and zones

- A call that is a minute late gets a note with its own time. One that comes while its craft's shard is silent for over 2.5 s can raise a
  second alert, which is merged later. An alert's `version` can rise by more than one after an outage.
- Of two kinds of emergency that take turns, the graver stays.
- A casualty stays put if scans saw a boat close by and then see only one of the two. A new plot within 80 m of a lone casualty is taken
  for the other end of its hull.
- A track that a transponder feeds shows no `emergency` while its call is in `doubt`. A cancellation starts no track.
- Of an alert's notes, the system's go first. A webhook's progress is known to half a minute.
- `dwell` also ends after 30 s just beyond its limit of speed. Zones get 409 at level 1, or when the cluster has no room for more.
- The silence of a sensor of bearings raises no alert. A late position is hidden by a fresher track within half a degree of the box.
- Shards' tables are: 1 alerts, 2 what decides them, 3 cancellations, 4 letters to other shards, 5 the pledged edition of the rules,
  6 an alert's rule, 7 a track's holds, and 8 what receivers have heard. A new worker waits up to 2 s for its pledged edition.
  A row on which its keeper fails stays as it is.

### Overload and links

- A body waits for room for at most 0.6 s, or 2.5 s if its burst has ended, and not at all while its sender floods. If a worker cannot
  say which lines of a skimmed body are repeats, the answer is 503. Distress in a small request of its own is saved sooner.
- A worker heeds readers that are over a second behind only while it admits more than usual, or in a new cluster's first minute.
- A follower's window may queue for 200 ms beyond the best round trip. On full links summaries are left out, and cells move slowly.
- A leader resigns once none of its bytes has reached a majority for 2.5 s. A node that has just started is the last choice in an
  election, and gets loaded workers one at a time.
- Workers are placed without regard to their sensors. From twelve nodes up, neighbouring cells are gathered on the same shards.
  An observation takes 70 to 100 bytes for each copy in another site.

### Operations

- A move to a node that is full, or takes nothing for up to a minute, is called off.
- A restore that cannot write to the backup's folder keeps backups out, and keeps its state in `~/.harbor-watch/restores/`.
- A node that missed `finalize` and runs the old release is refused, or stops. One whose id was given out twice exits with 1.
- The last observations in an abandoned folder may never have been answered as saved.
- Revocations that a vouch lost come back with a node that has them.
- Replies' `oldest` moves past a hold. Before nodes drop their copy, they replace an archived object that is missing or cut short.
- A stream of 60,000 tracks holds about 1 MB as a view, and 5 to 13 MB as Cursor-on-Target.

### Feeds and the console

- Messages may span datagrams. An AIS sentence waits 0.3 s for its line end. In a log without times, moored ships' minutes are a guess.
- A replayed file sends no calls. Positions within 0.001° of 0, 0 are skipped.
- Refusals leave 256 MiB of the disk free, or half of a smaller one, and are then only counted as `unlogged`.
- A feed cannot recognise our NMEA once another program has rewritten it. That output has no heading or size.
- A TAK server's certificate must name its host. `cot` leaves a node that is silent for 5 s beyond the interval.
- CAT062 has `TSB` and `TSE` in a track's first and last record. Track numbers last only while the command runs.
- Former names are the first to go when the directory of names is full.
- *Acknowledge* ignores a click just after a colleague's acknowledgement has moved the rows. Only the supervisor who made a correction
  is offered its undo. An officer who relieves another takes over the sector's open alerts.
