# Two blank founders of a grown cluster started a second history, which the cluster then served

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `NodeIdentityTest.foundersThatReturnWithEmptyDisksWaitForANodeThatHasData`, `ProvenanceTest.foundersThatHaveBecomeAMinorityFoundNothingWithTheFoldersFiles`

It took only that the founders had become a minority, such as three of seven in one zone, and started first with new disks.
It has the cause and the fix of [founder-founds-again](founder-founds-again.md).
