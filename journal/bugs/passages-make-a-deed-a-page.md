# Each page of a search for passages is a deed of its own

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `AuditEventsTest.aSearchForPassagesIsOneDeedForEachShape`

Its shape comes by POST. [The list of granted exports](export-missing-from-audit.md) now compares the bodies' hashes too.
