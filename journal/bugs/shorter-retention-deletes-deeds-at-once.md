# One node's shorter retention deleted the archived audit log within a minute

- State: fixed
- Kind: data
- Found by: an independent test of the archive
- Test: `AuditLogTest.aShorterRetentionDeletesNothingForADay`

The audit log used the store directly, with its node's own setting. `DeedShelf` now goes by the terms in force in every manifest, keeps held days and days that still have trails, and sets `dropped_until`.
