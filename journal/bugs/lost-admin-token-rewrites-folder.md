# With `admin.token` gone, `cluster` and `init` overwrote a cluster's keys

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `ClusterCommandTest.aFolderThatLacksSomeFilesKeepsTheOthers`

A folder counted as a cluster's only while it had `admin.token`, which a careful operator moves to a safer place. Without it, `cluster` wrote a new `ca.key` and new node files over the old ones, and the saved data could never be opened again.

A new cluster is now refused in a folder that has any node's file, the authority's key, the token or node 1's data. A missing token is named, with a pointer to the steps for a lost one.
The price is that a folder whose creation was killed midway must be emptied by hand.
