# On nodes with no spare CPU, a read of the past can wait with neither an answer nor a refusal

- State: open
- Kind: overload
- Found by: a review of the records
- Test: `SpareTimeTest.aReadIsBegunSoonOrRefused`

This is what is left of [starving reads](history-starves-on-busy-cores.md): only one was complete in the minute of a restart. The queue is bounded by its length, and not by its wait. No fix was tried.
