# A token that is given in place of its id is written into the audit log

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `AuditEventsTest.aTokenThatIsGivenInPlaceOfItsIdIsNotLogged`

Only the query and the body were filtered. That route's parameter is now logged only if it has an id's form, and an issued token is masked wherever it stands.
