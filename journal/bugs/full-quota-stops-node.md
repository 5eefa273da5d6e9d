# A user's disk quota that runs out stops the node, where a full disk only makes it refuse observations

- State: open
- Kind: stalls
- Found by: a review of what the code assumes of its dependencies
- Test: none in the suite, which cannot set a quota; run a node as a user whose quota is under its disk's free space

`DiskRoom` goes by the free space that the file system states, which leaves out a user's quota. RocksDB resumes by itself only after `ENOSPC`, and takes
`EDQUOT` for a fatal error. Nothing saved is lost, since the logs hold it. It was found by reading, and has not been run.
