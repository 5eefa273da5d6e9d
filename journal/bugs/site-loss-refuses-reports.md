# After a site was lost, its successors refused reports that could have waited

- State: open
- Kind: overload
- Found by: a review of the records
- Test: none that fails. A fix has yet to be shown on real processes, and passes `ShortfallsUnderLoadTest.aSuccessorThatIsShortOfTimeForSixSecondsCatchesUp`

See [the runs](../site-loss.md). A successor's queue began a strain, which refused what could have waited. It now has [a respite](../passing-queues.md#brought-back).

Only the model confirms this. Those runs were not repeated, and [a strain can still begin](e9-full-load-refused-in-part.md) on nodes that are short of time.
