# On a nearly full disk a feed's refusals are only counted

- State: open
- Kind: data
- Found by: a review of the known issues
- Test: `FeedTest.aRefusalOnANearlyFullDiskLeavesARecord`

The refusal log leaves the last 256 MiB to reports that can still be saved, logs `refusals-unlogged` and counts the rest. Room
that is held for refusals would only put that off. Distress is not affected, since it is kept as a call.
