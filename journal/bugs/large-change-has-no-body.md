# The audit log does not say what a change of over 64 KiB changed

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `AuditEventsTest.theStartOfALargeChangeIsLogged`

Such a body was too large to parse on an event loop, and was left out. `DeedText` now reads only the start that it keeps.
