# A flipped bit in a replica's stored term is believed

- State: fixed
- Kind: data
- Found by: a review of the code
- Test: `BadDiskTest.aTermWithAFlippedBitIsNotBelieved`

The term in `raft-meta` was plain digits. After a reboot, a lower one could let a replica vote twice, and a much higher one would pass for a vouch. Nobody saw it happen.

The file now ends in a checksum. One that fails it counts as missing, so the replica asks its peers before it votes. A file of an earlier release has none until the term next changes, which the upgrade's election does.
