# After a shard had lost records, a track that had ended on another shard came back if that one had restarted

- State: fixed
- Kind: data
- Found by: the cluster simulation
- Test: `ClusterSimulationTest.goesOnWaitingThoughItsNodesAreRestarted`

A rewound shard asks the others which of its tracks they hold, or have seen end. They knew the latter only from the records since their last start, and a power cut restarts them all.
The list of finished tracks is now in the checkpoint. The test failed in 6 seeds of 40 before, and in none of 120 after.

**The cost.** A shard's checkpoint has version 2, and is up to 0.6 MB larger. The list keeps the last 32,768 to 65,536 tracks, as before.
