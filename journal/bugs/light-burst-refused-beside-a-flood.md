# As another token's flood begins, a light sender that posts in batches can get 429

- State: open
- Kind: overload
- Found by: an independent test of the new gateway
- Test: none, since what remains was seen in one run, after the last change of the gateway

Three nodes shared two cores, and one token sent 300,000 reports a second. Another sent 16 bodies of 1,000 lines every 5 s, which is under 2% of what was saved. 16 of its 80 bodies got 429. 0.14.0 refused none, so this came with [the new gateway](../refusing-at-the-gate.md).

A sender's share was one of bytes under way, and not of rate, and on crowded cores a body waits only 0.2 s for room. Light senders are now spared, and none of the 80 was refused.
But 3 of 16 bodies still were, in the batch 3 s after the flood began. A sender that resends is only late.
