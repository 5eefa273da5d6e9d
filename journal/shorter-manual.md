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
