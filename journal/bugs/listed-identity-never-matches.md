# A watch list or exception saves an identity that can never match

- State: fixed
- Kind: rules
- Found by: an independent test of the console
- Test: `OrderJsonTest.aTypedIdentityIsStoredAndMatchedInItsOneForm`

`MMSI:243000011`, `icao:4CA123` and three pasted rows were stored as typed. `TypedIdentity`, which `identify` now shares, puts each into its one form or refuses it.
What earlier releases stored is put right as it is read, and an entry that cannot be does not spoil its list. A track's identity is put into the same form for matching, so a sensor that spells it in capitals still matches.
