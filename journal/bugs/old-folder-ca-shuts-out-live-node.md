# `remove` in an old copy of the cluster's folder wrote a `ca.pem` that shut out a healthy member

- State: fixed
- Kind: access
- Found by: an independent test of the operator's tools
- Test: `RemoveCommandTest.aMemberIsNotShutOutForAFileThatWasSetAside`

A node whose id is taken tells the operator to rename its file to `node-K.yaml.removed`. `ClusterFolder.retire` read every such file as a key to
shut out, so clients lost the real node K.

`remove` now passes on the cluster's members, and none of them is shut out. Running it again mends a `ca.pem` that was written wrongly.

The test failed before the fix. The case that showed it passes on real processes.
