# While most of the controller's replicas are down, no node serves the picture, though most nodes may be up

- State: unavoidable
- Kind: stalls
- Found by: a review of the promises
- Test: none, since it is no fault

This takes over five nodes, or lost sites. A node cannot tell dead replicas from ones that it is cut off from, and those may have revoked a token. So it cannot both serve and honour every revocation.
`serve_in_minority` chooses the picture. A replica of the controller on every node would make the two majorities one, at the cost of a commit on most nodes for each change; that was not built.
