# While a node was frozen, every change and export began 0.3 s late

- State: fixed
- Kind: stalls
- Found by: an independent test of the zones' history
- Test: `ControllerClientTest.anAppendDoesNotWaitForANodeThatHasFrozen`

A request is in the audit log before it is done. That write waited 300 ms for the frozen node's copy, though the log's readers ask the controller first.
It now waits only for the controller (`Registry.append`).
