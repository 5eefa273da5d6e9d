# One in 25 nameless hulls whose echo splits is live twice for up to 31 s if boats sail within 300 m of it

- State: open
- Kind: picture
- Found by: an independent test of the picture, in `real-coast`
- Test: `HullAmongBoatsTest.noneIs`

**How it shows.** Four scans in ten give two echoes 90 m apart, and a boat sails 200 m off on either side. Each end of the hull gets a live track. With no boats that lasts over 10 s for one hull in a hundred.

**The cause.** Each rule that doubts a hull's ends asks for clear water, since small craft in a crowd can look like any hull.

**What is mended.** The trial of a hull no longer counts a neighbour that lies over 120 m off the keel of a ship under way (`HullAmongBoatsTest.fewAreLiveTwiceForLong`). That took 29 of 200 to 9, and the tester's scene from 10% to 3%.

**What is left** begins in a hull's first seconds, before its course is known. These were tried:

| trial | of 400 in that scene | why not |
| --- | --- | --- |
| The remedy above | 13 | |
| Also letting a young track ignore all beyond 160 m | 8 | It fails tests of hulls at rest, and of echoes of the shore. |
| Both, in every rule that asks for clear water | 3 | Real boats that keep station in line are then unconfirmed for good. |
| Holding a doubt until seven scans in ten see both | 11, for 12 | Too little. |
