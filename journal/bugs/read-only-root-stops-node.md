# A node does not start if its folder or the temporary folder is read-only

- State: fixed
- Kind: tests
- Found by: trying a usual installation
- Test: `ContainerTest.theStatefulSetServesBehindNginxThroughARenewalAndAPodsDeath`

Vert.x made a cache of files that nothing used, and `RocksStore` a folder for a library that was already on the path. Neither does now. The process id and the note of the founding went beside the node's file; `node --state` names another place.
