# A user's disk quota that runs out stops the node, where a full disk only makes it refuse observations

- State: fixed
- Kind: stalls
- Found by: a review of what the code assumes of its dependencies
- Test: `DiskRoomTest.aQuotaIsASmallerDisk`, `RocksStoreTest.aStoreThatCannotBeWrittenWaitsAndThenHasLostNothing`

`DiskRoom` went by the free space that the file system states, which leaves out a quota. And RocksDB resumes by itself only after `ENOSPC`, and takes `EDQUOT` for a fatal error.

`DiskSpace` now asks the kernel for the user's and the group's quotas, so history, the logs and `/v1/storage` all see a smaller disk. Not every quota can be read so: NFS, ZFS and Btrfs keep their own, and
kernels before 5.14 lack the call. So a store also outlasts any failed write. It copies out what it holds only in memory, closes, and opens again once it can write. Meanwhile its replica does not lead.

No kernel at hand had quotas, so reading one is tested only from a made-up answer. In one run of three real nodes, a preloaded library failed the writes of one node's stores with `EDQUOT` for 45 s. The node stayed up and caught up, and no promise was broken.
