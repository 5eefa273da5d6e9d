# A ship that passed a place between two reports is called by a zone that was enlarged over it after it had left

- State: fixed
- Kind: rules
- Found by: a review of the fix
- Test: `EvidenceTest.norDoesOneBeforeItWasEnlarged`

A redrawn zone judged each track's whole way since its last update by the new shape. Cutting every way at the change, [as for a new zone](passage-before-a-zone-was-put-raises.md),
would miss a ship that had passed through the old shape.

Old shapes are now [kept for 15 minutes](../zone-history.md), and a way is cut only if it kept clear of them. They [outlast the worker](redrawn-zone-after-takeover.md).
