# A ship that is already dark crosses a narrow zone and raises nothing

- State: fixed
- Kind: rules
- Found by: an independent test of the fixes
- Test: `EvidenceTest.aShipThatIsAlreadyDarkIsCalledInANarrowZone`

Since [anchored ships were called dark](anchored-ship-called-dark.md), a ship counted as at rest until it had clearly moved, measured from the zone's edge.
For the first 45 s of that measure its speed now counts too, less its swing. A ship that falls silent in the zone is not yet due by then. No release had this bug.
