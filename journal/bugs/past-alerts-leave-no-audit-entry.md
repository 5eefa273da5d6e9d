# Reading the alerts of a past period left no entry in the audit log

- State: fixed
- Kind: access
- Found by: a review of open leads
- Test: `AuditEventsTest.theAlertsOfAPastPeriodAreOneExportAndTheOpenOnesAreNone`

Whether a read is logged went by its route, and `GET /v1/alerts` gives both the open alerts and the past. With `from` it is now an export. Its parts, and repeats of it on the same node within ten minutes, share one entry.
