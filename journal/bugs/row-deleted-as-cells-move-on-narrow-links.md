# A shard's row may be lost as cells move over narrow links

- State: open
- Kind: data
- Found by: the seeded simulation
- Test: none yet

At e9f25a7c, `NarrowLinkTest.movingCellsDoesNotTipThemOver` reports that a row of the simulation's own table was deleted. Alerts travel in such rows. It is not traced.
The test passes without [the changes to admission](../passing-queues.md), but those may only have shifted the timing. `RowShipping` also changed in this release.
