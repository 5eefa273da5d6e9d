# An export is missing from the audit log, or shown as refused, after a like request

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `AuditEventsTest.onlyAFurtherPageOfAGrantedExportIsNoDeed`

Any request like one of the last ten minutes was left out, whether or not that had succeeded, and whether or not this was a further page.

`LoggedExports` leaves out only what continues an export that is on record as granted: a page with `after`, a later `from` of the same playback, or an item of a backup. Each node keeps its own list, so an export that goes through three nodes is three deeds.
