# After a pause in a flood, a report of unknown outcome can be saved 10 s after it was first sent

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `ShortOfTimeTest.allThatAPauseHasPutInDoubtIsSavedInTime`

The Java client sends a row in doubt until it is saved or late, since only "saved" settles it. A strained worker refused such old rows first, so they were saved when the flood ended.

The client now marks them with `Harbor-Resent`. They get a turn of their own at the gateway, and go first and unthinned in their sender's queue (`OverloadTest.whatIsResentInAFloodIsSavedAtOnce`).
With one node of three paused for 3 s, in `harbor-watch flood --objects 3000 --times 25` on two busy cores, the worst second's p99 fell from 21.8 to 9.7 s. That is one run each.

They are still refused once they have waited too long, and a pause can put more in doubt than the workers serve in 3 s. Ending the doubt without saving needs a refusal that also binds the earlier attempt,
such as a deadline in each request. That was not tried.
