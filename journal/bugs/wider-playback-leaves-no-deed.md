# After a playback whose `from` is in RFC 3339, an earlier period is read with no deed

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `AuditEventsTest.onlyAFurtherPageOfAGrantedExportIsNoDeed`

`LoggedExports` read such a time as 0, so any number passed for a later page. It now reads it as the endpoint does.
