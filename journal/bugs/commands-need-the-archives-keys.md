# Once the cluster's folder named an archive in S3, no command with `--data` worked without the bucket's keys

- State: fixed
- Kind: access
- Found by: an independent test of the operator's tools
- Test: `NodeFileTest.theOperatorsFolderNeedsNeitherTheArchivesKeysNorTheNodesFiles`

`token revoke` failed with the rest, so a leaked token went on working. To get an address, the folder read each node's file as the node does, and so opened the archive and the certificates that it names.
Only a node now checks what its file refers to. So a wrong path in `--set` shows when the node starts, and no longer in `init`.
