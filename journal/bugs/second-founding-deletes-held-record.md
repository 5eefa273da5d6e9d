# A second founding took over the first's archive, and deleted all that its holds kept

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `ArchiveTest.aSecondFoundingChangesNothingInTheFirstsArchive`

Node 1 was installed anew from its first file, out of the others' reach, and founded a second cluster. By the time it was ready, a held collision's 45 observations and its trail were gone from the archive.
A manifest named its owner by the cluster's id, which comes from the authority and is the same for both foundings. The second had no holds, and the manifests' day of grace was long over.

A manifest now ends with the founding's id, and a node refuses one that names another. That covers the audit log's shelf too, which reads the manifests before it deletes anything.
0.14.0 passes over the new field, and leaves it out when it writes. So the guard holds once a worker of 0.15.0 has written any shard's manifest.
