# A cut-off node answered 401 to a replacement token, which stopped exports and readers

- State: fixed
- Kind: access
- Found by: an independent test of the clients
- Test: `TokenDoubtTest.aTokenThatIsTooNewForThisNodeNeverGets401`

A reader whose token was replaced went next to the cut-off node, and gave up. It has the cause and the fix of [cut-off-node-refuses-good-token](cut-off-node-refuses-good-token.md).
