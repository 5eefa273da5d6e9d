# A removed node's key still passes with clients, so whoever has it and the node's address can collect tokens

- State: open
- Kind: access
- Found by: the project's own review of its limits
- Test: `RemovedKeyTest.aCommandGivesItsTokenToNoServerThatHasARemovedNodesKey`, expected to fail

Nodes refuse the key, but its certificate is good for 20 years and clients have no list of revoked ones. No fix has been built.

Browsers and curl would not read a list, and the authorities that exist may not sign one. Short-lived certificates need the authority's key on the nodes.
The project's own clients could refuse keys that `remove` names in `ca.pem`, once each has the new file. The security manual has the steps that close it by hand.
