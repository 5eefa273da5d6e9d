# After a start from old disks, a zone that is put again is still restored in its superseded form

- State: fixed
- Kind: data
- Found by: an independent test of the fixes
- Test: `OrderJsonTest.aZoneThatIsPutAgainIsANewRowWithTheSameTagAndRules`

A backup lets a lost row go once the cluster's value changes, and the same zone gave the same value. From level 3 each put of a zone or list ends in a random stamp, which its `ETag` leaves out.
A sector has one too (`SectorRowTest`). No release had this bug.
