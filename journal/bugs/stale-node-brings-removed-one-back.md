# A cut-off node that serves in a minority can put a removed node back on a sender's list

- State: fixed
- Kind: access
- Found by: an independent test, by reading
- Test: `NodesTest.aNodeThatIsCutOffBringsNoRemovedOneBack`

A sender took every node in any answer of `/v1/routes`. With `serve_in_minority`, a node that is cut off goes on answering with its old list, so the sender could offer its token at a removed node's address again.
By default such a node answers 503 after 1.5 s.

A sender now adds only the nodes that the answering node hears. It still forgets only those that are not listed, so a node that hears nobody takes none away.
