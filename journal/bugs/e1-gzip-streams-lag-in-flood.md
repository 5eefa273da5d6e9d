# When a flood meets a storm's flush, compressed streams can fall 11 s behind

- State: fixed
- Kind: overload
- Found by: the outside audit
- Test: `ShortOfTimeTest.aWorkerAcceptsNoMoreThanAnotherNodeCanPublish`, `UpdateStreamTest.aLiveStreamThatCannotSendIsSeenToFallBehind`

On three machines of 4 cores, offered 850,000 reports a second, 10.7% took over 3 s to reach a gzip reader, in 6 runs of 6. A first fix had strained workers heed the wait in compression's queue, and was not enough.

**The cause.** A stream with a few megabytes unsent is given no more. So that queue stays short however far the stream falls behind. Workers on other nodes did not hear of it at all.

It showed on one machine with three nodes on four cores, one compressing thread each (`-XX:ActiveProcessorCount=3`), and two gzip readers on one node, with and without lineage. The flood was
`harbor-watch flood --objects 12000 --times N --seconds 20`. With two compressing threads, nothing lagged.

| N | worst lag of a gzip reader before, s | after, s | saved a second before, after |
| --- | --- | --- | --- |
| 10 | 4.5 | 2.0 | 205,000; 203,000 |
| 14 | 6.2 | 2.5, 2.8 | 221,000; 223,000, 213,000 |

**The fix.** A node measures how far its once-live streams are behind. That counts only while compression has had no rest, since otherwise the reader itself is slow. [All workers hear of it](e11-large-cluster-late-in-overload.md).

The audit's run on separate machines was not repeated, so it is not shown that this was its only cause.
