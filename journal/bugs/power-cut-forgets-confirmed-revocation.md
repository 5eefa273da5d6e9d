# After a power cut just after a confirmed revocation, nodes took the token for status, and for a vouch

- State: fixed
- Kind: access
- Found by: an independent test of power cuts
- Test: `ContactTest.aRevocationIsConfirmedOnlyOnceTheNodesThatHaveItHaveItOnDisk`

A revocation was confirmed once the nodes had it in memory, and each saved its copy of the state within 100 ms. The controller's log had it, but that waits after a reboot. Meanwhile a node goes by
its own file for the routes that must work without the controller: who am I, status, and a vouch.

A revocation or a sign-out now also waits for those nodes to save, for up to 2 s. Waiting in the answer to the news itself would have been less code, but that answer has 300 ms, and a large state takes longer.
A node that was down at the time still goes by its old file for those routes, until it hears any node that has the revocation.
