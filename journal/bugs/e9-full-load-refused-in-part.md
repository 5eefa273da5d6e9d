# With a storm, 200 officers and a killed node, up to 0.6% of timely reports are refused

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `harbor-watch faults whole-brief`, on 12 cores of its own

Three runs left 0.59, 0 and 0.21% unsaved, where the aim is 0.1. The node is killed as the storm's flush begins, so the two that are left are probably short of time for some seconds. It was not traced.

No fix was tried. Only a real flood on cores of its own shows it, so it has no quick test.
