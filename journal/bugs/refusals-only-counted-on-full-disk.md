# On a nearly full disk a feed's refusals are only counted

- State: fixed
- Kind: data
- Found by: a review of the known issues
- Test: `FeedTest.aRefusalOnANearlyFullDiskLeavesARecord`, `FeedTest.oneThatTheDiskCannotTakeGoesToTheLogOfTheProcess`

The refusal log left all of the last 256 MiB to reports that can still be saved. It may now grow to a sixteenth of the free room, and what it cannot take goes whole to the log of the process.
