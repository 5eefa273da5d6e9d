# A search could miss a track that ended while it ran

- State: fixed
- Kind: reads
- Found by: the audit, [on separate machines](../twelve-machines.md#the-briefs-storm-on-separate-machines)
- Test: `PictureEndpointsTest.searchAsksHistoryOnlyOnceThePictureHasAnswered`

A supervisor ended a track 0.12 s after a search for it was asked. The answer came 0.23 s later, with the track neither live nor ended, and named nothing as missing. Later searches had it.

**The cause, from the code.** `SearchEndpoint` asked history and the picture side by side. History answered while the track was still live, and such rows are left to the picture, which answered after the end.

**The fix.** History is asked only once the picture has answered, so a search now takes the sum of their times.
