# Where the manual promised less than the brief

A review of the manual of 0.6.0 found 21 such places. The brief's wording stands in each. A linked bug that is still open is a [known issue](../README.md#known-issues), and its file gives its state.

| | the manual said | what came of it |
| --- | --- | --- |
| W1 | Promise 4 is statistical. | Known issues: [long doubles](bugs/f3-long-doubles-by-cause.md), [in storms](bugs/f2-storm-doubles.md) and [in overload](bugs/ships-doubled-in-deep-overload.md). |
| W2 | An unconfirmed second track is not counted. | Known issues: [in storms](bugs/f2-storm-doubles.md) and [at a hot spot](bugs/f11-doubles-when-a-hot-spot-jumps.md). Their tests count it. |
| W3 | A flood or a cold start can break promise 3. | Bugs: [no verdict](bugs/e2-flood-goes-unanswered.md), [late reports](bugs/e3-accepted-reports-late-in-flood.md), [late streams](bugs/e1-gzip-streams-lag-in-flood.md) and [a cold cluster](bugs/e7-cold-cluster-is-late.md). |
| W4 | Tentative plots count as in the picture, and a crowd fills slowly. | The first is unavoidable: one plot cannot be told from clutter, and a radar's next comes a scan later. Every plot is in the stream within the 3 s. [The second](bugs/f9-crowds-incomplete.md) is a known issue. |
| W5 | Not every minority is survived, and a blank replica can wait. | Unavoidable: [copies](bugs/h4-shard-needs-its-own-majority.md) and [a vouch](bugs/h2-power-cut-needs-a-vouch.md). A frozen node cannot redirect its clients, so ours [move by themselves](bugs/export-hangs-on-frozen-node.md). |
| W6 | A dead shard can hold back another's updates. | Bugs: [new streams](bugs/c2-new-stream-refused-beside-dead-shard.md) and [open ones](bugs/c2-dead-shard-holds-back-streams.md). |
| W7 | A reused `seq` can pass for a repeat, or be saved twice. | [The first](bugs/a3-reused-seq-passes-for-repeat.md) is fixed. [The second](bugs/a4-one-id-listed-twice.md) is refused within a cell. Across cells both reports are kept, since a shard would otherwise wait for every other. |
| W8 | After a wipe, reports are applied twice and versions repeat. | Fixed: [reports](bugs/a1-applied-twice-after-rewind.md), and [versions and ended tracks](bugs/a2-rewind-repeats-transfers.md). What no disk holds any more stays lost. |
| W9 | Reports can go to tracks that end at once, or are hidden. | Narrowed for [a failure](bugs/a7-tracker-failure-ends-sound-tracks.md) and for [echoes](bugs/b9-echo-plots-on-hidden-track.md). Memory is finite, so a [full worker](bugs/takeover-ends-tracks-of-full-worker.md) keeps the bytes and raises an alert. |
| W10 | Few nodes keep few copies, and history is short. | Unavoidable: a copy needs a node, and history needs disk. The operator chooses both, and `HistoryShort` warns. |
| W11 | Reads can go back in version, or lack a moved cell. | Fixed: [old tracks](bugs/b7-old-hidden-track-goes-back-in-version.md) and [moved cells](bugs/b5-read-misses-moved-cell.md). A new view must begin with the current versions. |
| W12 | A woken node may deliver what it had committed. | Not weaker. Those updates were published before the worker was deposed, and every node delivers the same. |
| W13 | Reports are refused that there is room for. | Bugs: [a modest sender](bugs/e5-modest-sender-refused.md), [after a flood](bugs/e6-refused-after-own-flood.md) and [a storm](bugs/e9-full-load-refused-in-part.md). |
| W14 | The picture is incomplete. | Known issues: [crowds](bugs/f9-crowds-incomplete.md), [real radar](bugs/f6-real-radar.md), [drones](bugs/f7-nameless-drones-off-screen.md) and [small worlds](bugs/f4-small-worlds-break.md). |
| W15 | Tracks can resume on the wrong ship. | Bugs: [after an outage](bugs/b1-wrong-ship-after-outage.md), and [between neighbours](bugs/b10-name-passes-between-ships.md). The alignment that radars need at a cold start stays a limit, and is not shown to be unavoidable. |
| W16 | Wrong clocks can have timely reports refused. | Fixed for [two nodes that disagree](bugs/b3-timely-report-refused-as-future.md). Where most clocks are wrong alike, nothing tells that from late reports. Each refusal is explicit. |
| W17 | A saved repeat can be refused as `overload`. | Fixed in [the gateway](bugs/b2-repeat-refused-as-overload.md) and [the client](bugs/b2-java-client-refuses-a-repeat.md). After 60 s a repeat is still refused as `late`. |
| W18 | Distress can be refused. | Bugs: [in a flood](bugs/e4-distress-unsaved-in-flood.md), and [when connections run out](bugs/d3-connections-used-up.md). Only a sender's own excess may shut it out. |
| W19 | No recovery time for a large worker, and no long run. | Bugs: [a full worker](bugs/full-worker-slow-to-take-over.md), [memory](bugs/c3-native-memory-may-grow.md) and [the highest rate](bugs/c6-untraced-collapses.md). |
| W20 | Cursors come only every second, and binary updates have no names. | A cursor comes after each batch, and the OpenAPI file says so. Names in binary updates would be a new feature; views and JSON have them. |
| W21 | An upgrade stops the feeds, which then miss messages. | Still so. A receiver does not keep what nobody reads, and two feeds cannot share a port. It is not shown to be unavoidable. |

One promise of the manual became narrower in 0.15.0. A plain repeat of over 2 KiB can get 429 from a node that is short of CPU, where it used to count as saved. [Looking for repeats](refusing-at-the-gate.md) made such refusals late, and promise 3 outranks it.
