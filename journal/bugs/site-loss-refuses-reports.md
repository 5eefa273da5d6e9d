# After a site was lost, its successors refused reports that could have waited

- State: fixed
- Kind: overload
- Found by: a review of the records
- Test: `ShortfallsUnderLoadTest.aSuccessorThatIsShortOfTimeForSixSecondsCatchesUp`

See [the runs](../site-loss.md). A successor's queue began a strain, which refused what could have waited. It now has [a respite](../passing-queues.md#brought-back).

Only the model confirms this. Those runs were not repeated, and [a strain can still begin](e9-full-load-refused-in-part.md) on nodes that are short of time.
