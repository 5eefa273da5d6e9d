# After a pause in a flood, a report of unknown outcome can be saved 10 s after it was first sent

- State: fixed
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `ShortOfTimeTest.allThatAPauseHasPutInDoubtIsSettledInTimeAndNoneIsSavedLater`, `ClusterSimulationTest.noAttemptSavesAReportThatHasExpired`, `SenderTest`

The Java client sends a row in doubt until it is saved or late, since only "saved" settles it. A strained worker refused such old rows first, so they were saved when the flood ended.

The client now marks them with `Harbor-Resent`. They get a turn of their own at the gateway, and go first and unthinned in their sender's queue (`OverloadTest.whatIsResentInAFloodIsSavedAtOnce`).
With one node of three paused for 3 s, in `harbor-watch flood --objects 3000 --times 25` on two busy cores, the worst second's p99 fell from 21.8 to 9.7 s. That is one run each.

They are still refused once they have waited too long, and a pause can put more in doubt than the workers serve in 3 s. Ending the doubt without saving needs a refusal that also binds the earlier attempt,
such as a deadline in each request.

Letting resent rows wait 2.6 s, and not 1.2 s, was tried and dropped. The test then saved 8,175 of its 20,000, and a real run gained nothing. On two cores of their own, with `--times 40` and the same pause, the bug did not show:
the flood's p99 was 1.9 s on 0.8.0, 1.7 s today and 2.2 s with that change, in one run each. So the test's model is not confirmed on real processes.

With no limit on their wait, the test's rows were all saved, but only after 3.4 s: they start about a thousand tracks. A client could then also make any report late by calling it resent, so that was dropped too.
The bug probably showed on real processes, in a [cold cluster](../one-queue-one-deadline.md#a-cold-cluster) that had stalled for 4.4 s: p99 to an answer was 16 s.

**The fix** is [that deadline](../deadlines.md). The old test asked that all 20,000 be saved within 3 s, which takes its worker 3.4 s with nothing else in the way. The new one has the same load and the same 3 s. It asks that
each be saved or finally refused by then, that over 6,400 be saved, and that none be saved when the first attempt turns up later. A sender that names no deadline must still send until it hears "saved" or `late`, and a second test has all 20,000 saved that way.
