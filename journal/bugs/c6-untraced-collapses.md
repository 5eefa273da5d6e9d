# Two failures of 0.5.0: a collapse at 2.7 million reports a second, and tracks that seemed to circle between shards

- State: fixed
- Kind: stalls
- Found by: benchmarks and the outside audit
- Test: `NarrowLinkTest.norDoEndlessMovesWhileLinksAndCoresAreBothShort`; `PlantedBugTest`, for a track that circles

**The collapse** left 26% unsaved at a p99 of 5 s, while workers were half idle, cells moved 151 times, and the machines' network competed for their cores. The simulation shows the like when links and cores are both short and
cells keep moving: 46% unsaved at a p99 of 3.6 s, even with the windows of 0.10.0. Moves took their bytes from the reports, and a follower that fell behind was no longer waited for.
With [both mended](../narrow-links.md#moves-on-full-links), 16% go unsaved at 1.8 s, on links that lack 23%. The first run's machines are gone, so it is likely, and not proven, that this was its cause.

**Nothing was found to circle.** One track had reached version 8,270, and streams carried 2.8 times the usual updates. But that run had power cuts, and a shard raises its versions by one for each millisecond of an outage.
And the audit then kept the tracks whose ids held `7f0`, while a shard's ids all begin alike. One whole shard of the twelve would have added about 640,000 updates, and the excess was 637,708. The audit now samples by a hash.

Every run of the cluster simulation fails if a track changes shard 13 times in 5 s, and it finds a planted bug that makes one do so. In 200 seeds of the real code, none changed more than 6 times.
