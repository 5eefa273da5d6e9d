# A zone that was put or redrawn just as a shard changed its worker called ships that had passed there before, and missed those in a part that it lost

- State: fixed
- Kind: rules
- Found by: a review of the fix for redrawn zones
- Test: `EvidenceTest.norIfTheNextWorkerIsTheFirstToGetTheZone`, `EvidenceTest.aZoneThatChangesInAnOutageJudgesEachPartOfAWayAsItWasThen`, `EditionsTest`

A shard [noted each change of a zone](redrawn-zone-after-takeover.md) as its worker got it, and a new worker could not tell when the zones that it found were confirmed.
On three real nodes, 5 to 8 of the 8 ships whose worker had changed were misjudged, in three runs of four.

Each zone now [has its own history](../zone-history.md).
