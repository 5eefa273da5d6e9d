# On nodes of two cores, `faults whole-brief` leaves 1.4 to 3.4% of timely reports unsaved, where it allows 1%

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: none but the case `whole-brief`, since its model now passes

Three runs left 0.59, 0 and 0.21% unsaved, where the aim is 0.1. The node is killed as the storm's flush begins, so the two that are left are probably short of time for some seconds. It was not traced.

The test is a model of that guess: a successor that is three times slower at first refuses 0.6%. Nodes no longer throw away rehearsed code, which a standby could have lost before it took over.

The real case, `harbor-watch faults whole-brief`, was run on ten cores of a machine that was otherwise full. It left 0.9 and 4.3% unsaved, and 0.8.0 left 5.9% there. The last two fail its bound of 1%.
Those cores seemed much slower than usual. No fix was tried, and the model's cause is not confirmed.

**The model now passes** (`ShortOfTimeTest.aTakeoverAsAStormBeginsCostsNoReport`), and refuses nothing with six seeds. The successor had begun to refuse while its queue was already draining. A new worker now goes by how fast its wait grows,
and its slow start opens quickly when few tracks are born. The real case was not run again.

**The real case is now [traced, and mended in part](../cost-of-0.13.0.md).** Most refusals come in the first ten seconds, and not at the kill.
