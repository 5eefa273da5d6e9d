# After an upgrade, a ship had two last known positions, and one was stale

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `StatedLimitsTest.aShipHasOneLastKnownPositionHoweverAnOldRowSpellsHer`

Rows are keyed by the identity's text. Those from before 0.14.0 kept the sender's spelling, such as `250000002`, so her next position did not replace them.

A read now puts every key in one form and takes the newest, before it looks at the box. That also covers rows from a backup.
