# On slow links, a node with a new disk never rebuilt

- State: fixed
- Kind: stalls
- Found by: an independent test of the core
- Test: `ControllerTest.aLargeStateIsCopiedOnceAndInPiecesHoweverManyAskForIt`

It asked for the cluster's state in one reply, gave up after 13 s, and asked again, so the links stayed full for good.

A pull now goes in pieces of 512 KiB, lasts while they arrive, and is shared by all who wait for it. The case is ready after 24 s.

A node that was over 64 changes behind needed the whole state too. Each node now keeps 16 MiB of recent changes, which costs that
much heap.
