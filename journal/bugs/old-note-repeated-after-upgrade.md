# A note that was written under 0.12.0 was added again if its request was repeated after the upgrade

- State: fixed
- Kind: reads
- Found by: the last recorded check of 0.13.0
- Test: `RestoredAlertsTest.aNoteThatAnEarlierReleaseKeptIsNotAddedAgainByItsRepeat`

A repeat is told by the first version that had its note, and earlier releases kept none. Such a note now counts from the version in which it is first read. The case passes on three real nodes.
