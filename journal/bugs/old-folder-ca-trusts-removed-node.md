# `remove` in an old copy of the cluster's folder wrote a `ca.pem` that trusted a removed node's key again

- State: fixed
- Kind: access
- Found by: an independent test of the operator's tools
- Test: `RemoveCommandTest.anOldFolderShutsOutTheNodesThatWereRemovedSince`

The copy was from before node 2's removal. After `remove 3` there, `status` sent the admin token to a server with node 2's key. `ClusterFolder.retire`
took the removed nodes from the folder's file names alone.

`GET /v1/cluster` now lists them as `removed`. `remove` takes the list from the view that shows its own removal, so it has all earlier ones. It sets
each of their files aside, and shuts each key out. Nodes of 0.8.0 or earlier give no list, and against them only the folder's own names count.

The test failed before the fix. The case that showed it passes on real processes.
