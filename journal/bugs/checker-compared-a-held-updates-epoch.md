# The checker said that two streams differed when one had rightly held an update back

- State: fixed
- Kind: reads
- Found by: the fault suite, on narrow links
- Test: `JudgeTest.judgesAnUpdateThatOneStreamHeldBackByTheEpochThatCommittedIt`

A stream gives a held update under its shard's newest `epoch`, and [names the true one](two-streams-name-different-epochs.md) as `committed_epoch`. The checker still compared `epoch`. It now compares the one that committed the update.
That this caused the three findings on narrow links is likely, but their records were not kept.
