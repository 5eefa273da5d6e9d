# After an outage, an ended boat returned if a shard nearby changed its worker again

- State: fixed
- Kind: picture
- Found by: a review of the journal
- Test: `MusterTest.andIsHiddenThoughANeighbourChangesItsWorkerBeforeItIsAsked`

The boat is [known again by elimination](correction-lost-in-a-crowd.md), so every shard within reach must say which ships it has lost. Only the worker's memory had that list.

For ten minutes from the start of an outage of over 30 s, the tracker's snapshot now has it. A list that lacked a ship could get a real boat hidden, so each further loss has the snapshot written in the same record.
That costs at most 500 more snapshots, since a longer list is dropped. This was not run on real processes. [Other ways remain](ended-boat-returns-after-outage.md).
