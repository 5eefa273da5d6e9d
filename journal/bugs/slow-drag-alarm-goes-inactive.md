# The alarm for a slowly dragging ship goes inactive while she drags on

- State: fixed
- Kind: rules
- Found by: an independent test with real kinds of craft
- Test: `EvidenceTest.aSlowDragHasOneAlertUntilTheAnchorHolds`

It has [the same cause and fix](slow-drag-ends-and-repeats.md) as the alarm that repeats.
