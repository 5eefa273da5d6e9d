# Moving many cells over links that have only 15% to spare delays reports by over 3 s

- State: fixed
- Kind: overload
- Found by: its test
- Test: `NarrowLinkTest.movingCellsDoesNotTipThemOver`, `AllowanceTest.onFullLinksARowLeavesTimeToCrossThemTwiceMore`

In the simulation, the p99 of the first 10 s was 4.0 s. A report could wait for 2.6 s at its cell's old owner, and was then sent on to the new one, which had no queue and so took it at any age.
And a move's bytes went ahead of the reports'. Now a report waits less on full links, and moves stand still while any does. [The journal](../narrow-links.md#moves-on-full-links) has each step.
