# In a split, a sign-out on the controller's smaller side was answered with 200 while the larger side served the session

- State: fixed
- Kind: access
- Found by: a review of the manual's limits
- Test: `SignOutTest.neitherItNorItsRepeatIsFinalWhileAnotherNodeMayHonourTheSession`

A sign-out was answered once the controller had it. It now waits as a revocation does, and gets 503 while any node may still honour the session.

That alone was not enough. The console repeats a sign-out until it gets 200 or 401, and the repeat got 401 at once, since the session had ended on that side. So that 401 now waits for the same confirmation.

**The cost.** While a node is down, a sign-out is answered after 3.4 s. The session ends at once on the nodes that are in touch, and the console does not wait.
