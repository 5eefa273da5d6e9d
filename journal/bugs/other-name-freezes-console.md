# A console that was opened under another name of its node, such as the full one, never left that node when it died

- State: fixed
- Kind: console
- Found by: an independent test of the console over HTTPS
- Test: `NodeAliasesTest.aNodeIsKnownUnderEachNameInItsCertificate`

The cluster was made with `--hosts north,middle,south`, and the page opened at `https://north.coast.test:8401`. When node 1 was killed, the page said FROZEN and missed a MAYDAY. The other nodes allowed calls only from the addresses in their files.

Each node now puts the names in the operator's certificate in the registry, and every node allows a page from one of those, at that node's port. A wildcard counts only for the node's own name.

The first test asked that any name which begins with a node's be allowed, but that would let in `north.elsewhere.example`.
