# The simulation reported a lost row that its own keeper had deleted

- State: fixed
- Kind: tests
- Found by: the seeded simulation
- Test: `NarrowLinkTest.movingCellsDoesNotTipThemOver`

At e9f25a7c that test reported a deleted row of the simulation's table. Alerts travel in such rows, so it was filed as a possible loss. The wrong guess was `RowShipping`.

A trace showed that `CountingKeeper` had deleted the row itself, at its last count, as it is meant to. It spares a row in the step of its arrival, since no commit would then show that it had arrived.
But it compared whole rows, and this one's track was merged in the same step, which changed its anchor. It now compares keys, and the test passes at e9f25a7c with no other change. The checks in `TableRecord` are as they were.
