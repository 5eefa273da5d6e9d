# Beside other work on its machine, `faults whole-brief` leaves up to 16% of timely reports unsaved, where it allows 1%

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `ShortfallsUnderLoadTest.aSuccessorWhoseFirstStepsAreLongTakesAFlush`

Alone on a quiet machine, the case now passes with next to nothing refused. Beside a second cluster it failed eight runs of nine, so there is little slack. See [the trace](../passing-queues.md).

The nodes' two cores are then full while the coast is found, and again at the kill. A successor whose first steps are long counts as starved, and its strain refuses the whole flush. The test is a model of that.
Excusing a starved worker during a flush changed nothing in the model, and was left out.
