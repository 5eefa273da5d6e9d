# The checker passed a report that was published half an hour late, and a stream that skipped one and was later excused

- State: fixed
- Kind: tests
- Found by: a review of changed tests
- Test: `JudgeTest.catchesOneObservationOfAThousandThatIsMinutesLate`, `JudgeTest.catchesAStreamThatSkippedAnObservationLongBeforeItLostItsPlace`

Both came with [keeping accounts open](saved-never-published-in-overload.md) for a checker that had been held up. A wait of over 100 s is a breach again, and an excuse covers only the 100 s before it.
The checker now measures its own stalls, and takes only those off a wait.
