# After a vouch for a disk from before a node was added, that node's shard is deleted when it returns

- State: fixed
- Kind: data
- Found by: an independent test of the fix for returning disks
- Test: `ReturningDiskTest.aLogThatIsMadeAgainAfterAVouchOverwritesNothingOfTheFirst`

The vouch made the controller forget shard 3, and the next `add` made a shard 3 again. Both began at term 1, so the returning node saw no vouch between them, and dropped the only copy of 226 saved observations.

A new log now begins in the controller's era. The old one's disks then find that they have missed a vouch, and keep their files in `abandoned/`.

That did not outlast a power cut, and [has been replaced](remade-shard-overwrites-first.md).
