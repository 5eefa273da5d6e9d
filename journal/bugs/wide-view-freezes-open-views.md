# One view of the whole coast froze its node's other screens, on links with twice the room that the load needed

- State: fixed
- Kind: stalls
- Found by: an independent test of the replicas
- Test: `PeerLinksTest.newsArrivesWhileTheBulkConnectionIsHeldUp`, `LinkBudgetTest.aSnapshotDoesNotFloodALinkThatHasNeverBeenFilled` and `AreaViewTest.anOpenScreenWaitsForNothingInBulkEvenAfterItHasMissedSomeNews`

On a node with no copy of a shard, an open view stood still for 4 to 7.5 s while the snapshot for a wide one crossed a link of 2.6 Mbit/s.

**The cause.** A shard's news and its snapshots were replies in one queue, on one connection. So were playbacks, exports and backups, and the news of alerts.

**The fix.** What live screens wait for is now asked with `Peers.requestNews`: commits, the stretch of log that a mirror has missed, alerts, and searches.
It uses the idle direction of the connection for forwarded reports, and has its own share of the link, ahead of all bulk. 0.14.0 answers there too, though from its one queue.

**What was not enough.** With only that, the open view still fell 2.4 s behind. A link that has never been filled is taken to hold 4 MB, so the whole snapshot went into the socket, and the other connections lost packets to it.
Replies now start with 256 kB after a rest, and grow as far as their marks come in time. The view then stayed within 1.0 s, against 0.7 s with no snapshot.

Beside a playback, an export and a backup, the open view stayed within 1.4 s. But a pan to a new harbor took up to 6.4 s, since its snapshots waited behind their answers.
So the picture's and the alerts' replies have a share of their own too, between news and bulk (`PeerLinksTest.aSnapshotPassesAnExportThatHasBegun`). That takes a third stream of pieces, which a node offers in its greeting.

**The cost.** On a wide link, the first large reply after a rest takes about two round trips more. Where a third node bridges a cut link, news and snapshots keep their shares on both hops. Beside 0.14.0 they are asked for twice.
