# A sudden harbor of 20,000 has nearly half its reports refused

- State: open
- Kind: overload
- Found by: a review of the records
- Test: `PassingQueueTest.aCrowdThatANewWorkerTakesWholeIsAlsoTakenByOneThatHasAFewShips`

See [the tracker in a crowd](../tracker-in-a-crowd.md). Splitting its cell sooner has not been tried.

Only a worker that began empty [lets such a queue pass](../passing-queues.md). Others cannot yet tell a crowd from a flood of objects, which would cost their known ships. No fix was tried.
