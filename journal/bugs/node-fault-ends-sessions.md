# Stopping or pausing the first node signs out officers on others, if refresh tokens rotate

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `SessionsTest.noNodeSendsATokenThatAnotherIsUsing`

A node that stopped dropped the answers on their way. One that woke from a pause worked on through an old copy of the table, and sent tokens
that another had replaced.

Now it reads and [claims](one-node-without-provider.md) each row just before it asks, and an answer counts only while the row has the token
that was sent. A node that stops waits up to 10 s for its answers. [An answer that is lost](lost-refresh-ends-session.md) is an open bug.
