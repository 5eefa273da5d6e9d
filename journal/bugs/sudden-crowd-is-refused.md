# A sudden harbor of 20,000 has nearly half its reports refused

- State: fixed
- Kind: overload
- Found by: a review of the records
- Test: `PassingQueueTest.aCrowdThatANewWorkerTakesWholeIsAlsoTakenByOneThatHasAFewShips`

See [the tracker in a crowd](../tracker-in-a-crowd.md). Splitting its cell sooner has not been tried.

Only a worker that began empty [lets such a queue pass](../passing-queues.md). Others cannot yet tell a crowd from a flood of objects, which would cost their known ships.

**Tried:** a worker with under 1,000 tracks took a sudden queue for a new coast. The test refused as much as before, or more: 54,500 and 69,800 rows in two forms, against 54,500. Why was not traced.

**Mended** by [one deadline](../one-deadline.md). No worker is treated as new any more: a queue is judged by the pace of steady reports, and the tracker puts off what makes a birth dear. Only the model shows it.
