# A secret under a misspelt key, or in a query, goes into the audit log

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `AuditEventsTest.noSecretIsLoggedUnderAnyName`

A deed is logged before its body is checked, and only six exact keys were taken out. So `clientSecret` got 400, and was shown to every supervisor.

`DeedText` now keeps only keys known to be harmless on the three routes that take secrets, and only known parameters of any query. That goes for the node's log too. Deeds that are already stored are not rewritten, so the changelog asks for such secrets to be replaced.
