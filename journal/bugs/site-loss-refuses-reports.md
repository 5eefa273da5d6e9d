# Losing a site at the national peak refuses 21 to 36% of reports

- State: open
- Kind: overload
- Found by: a review of the records
- Test: `ShortfallsUnderLoadTest.aSuccessorThatIsShortOfTimeForSixSecondsCatchesUp`

See [the runs](../site-loss.md).

They were not repeated after [flushes were given longer](../passing-queues.md). The test shows a strain that refuses what could have waited.
