# A ship that passed through a zone between two reports raises nothing if that part is trimmed away before the second

- State: open
- Kind: rules
- Found by: an independent test of the fixes of the rules
- Test: `EvidenceTest.aPassageBeforeItsZoneWasTrimmedIsCalled`

A [former shape](passage-before-a-zone-was-redrawn-raises.md) only decides where a way is cut. The rules judge by the new shape alone. No fix was tried.
