# A Java program with the JDK's own trust manager accepts a removed node's key under the new `ca.pem`

- State: open
- Kind: access
- Found by: an independent check of 0.9.0
- Test: `RemovedKeyTest.soDoesOneThatTrustsTheAuthority`

The JDK ignores the name constraints of a trust anchor. Our own client checks them. Other Java programs are safe with `nodes.pem`, which lists the members'
own certificates, but must be given it again after each `add`.

All members' certificates have one issuer, so no file that trusts that issuer can shut one out for the JDK. The JDK does heed constraints in an intermediate.
So a fix would give `ca.pem` a new root at each removal, which signs the old authority with the constraints, and have the running nodes serve that chain.
Clients with the file of an earlier removal then need a chain that grows with each one, and the JDK stops at five links. It has not been built.

That chain would have to be in the controller's state. A vouch or a restore that lost it would then shut every client out of every node, which is worse than the fault.

**Tried:** a `ca.pem` with the members' own certificates, and with the authority's name in an encoding that the JDK does not match. Stock Java then refused the removed node,
but also a node that was added later, and our own running client refused a member. It was undone.
