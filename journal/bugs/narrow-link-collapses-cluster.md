# Links between nodes that are too narrow, or that lose packets under Reno, collapse the cluster

- State: fixed
- Kind: overload
- Found by: a study of the limits
- Test: `NarrowLinkTest`, `CalmLogTest.aLeaderStaysWhileItsBytesArriveHoweverSlowly`, `UpdateStreamTest.aNodeAsksForNoCommitThatALeaderIsSendingIt`

With 77% of the bandwidth that it needed, the cluster saved 40%, at a p99 of 30 s. Workers now admit what the links confirm, and being behind adds no work.
[The journal](../narrow-links.md) has each cause, the runs, and what is left.
