# A test of slow uploads failed now and then on a busy machine

- State: fixed
- Kind: tests
- Found by: the project's own tests
- Test: `FloodedGatewayTest.manySlowUploadsAtOnceAreAllSaved`

Its server had not rehearsed, as a node has. [The runs](../changed-tests.md#slow-uploads) have the counts.
