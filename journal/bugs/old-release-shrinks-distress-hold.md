# Going back to 0.12.0 shrinks a hold of distress to the place of the call

- State: fixed
- Kind: data
- Found by: an independent test of the archive's fixes
- Test: `HoldsTest.beforeFinalizeNoGrowthIsLeftToTheRowThatTheLastReleaseWritesAnew`

That release overwrites the row `distress-ID`. Below level 3, growth now goes into `distress-ID.2`, which it leaves alone. The cost is a second hold for a casualty that moves during an upgrade.
