# After a power cut, one wrong bit in one store stopped a shard on all three nodes

- State: fixed
- Kind: stalls
- Found by: an independent test of disks and clocks
- Test: `BadDiskTest.aDamagedStoreWithTheNewestCheckpointHoldsUpNobodyAfterAPowerCut`

The damaged replica started no Raft until it had a copy. Its rebooted peers needed its report, and until then had applied too little to give one.

Its log is sound, so it now reports, votes and, if it has the longest log, leads until one entry is committed. Only then does it stop and fetch the copy.
Answering as a blank replica would have been simpler, but would have thrown away entries that may be on only one other disk.
