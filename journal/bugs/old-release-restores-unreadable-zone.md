# 0.12.0 restores a newer backup, but cannot read a zone whose exceptions were edited

- State: fixed
- Kind: data
- Found by: an independent test of the fixes
- Test: `OrderJsonTest.anEarlierReleaseCanReadAZoneWhoseRulesKeptTheirKeys`

The rules' kept keys followed the base 64 behind spaces. They are now inside it, after the deflated bytes, where 0.12.0 stops reading. It gives such rules new keys, as it always did.
No release wrote the former layout.
