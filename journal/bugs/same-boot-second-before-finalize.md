# Until an upgrade from 0.12.0 is finalized, two boots from one snapshot whose clocks read the same second can have their histories joined

- State: open
- Kind: data
- Found by: a developer
- Test: `ErasTest.soDoThoseWhoseClocksReadTheSameSecondBeforeTheUpgradeIsFinalized`

Below level 3, eras keep to the clock, so that a node of 0.12.0 ranks them as before. Both boots then use the same terms, which matters if a disk of the first comes back. This comes from reading.
`finalize` ends it for all later snapshots.
