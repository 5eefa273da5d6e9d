# With a storm, 200 officers and a killed node, up to 0.6% of timely reports are refused

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `ShortOfTimeTest.aTakeoverAsAStormBeginsCostsNoReport`

Three runs left 0.59, 0 and 0.21% unsaved, where the aim is 0.1. The node is killed as the storm's flush begins, so the two that are left are probably short of time for some seconds. It was not traced.

The test is a model of that guess: a successor that is three times slower at first refuses 0.6%. Nodes no longer throw away rehearsed code, which a standby could have lost before it took over.
The real case, `harbor-watch faults whole-brief`, on 12 cores of its own, was not run again.
