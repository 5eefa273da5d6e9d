# After an upgrade, a watch list with old typing slips can no longer be changed

- State: fixed
- Kind: rules
- Found by: an independent test of the fixes
- Test: `OrderJsonTest.slipsThatAreAlreadyStoredBarNoChangeButNewOnesDo`

The stricter check of identities also refused those that were already stored, and the console puts a list whole. An entry or exception
that the former value has now stays as it was typed. No release had this bug.
