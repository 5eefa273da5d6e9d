# The tests on real processes excuse lateness and refusals, and five tests of open bugs pass either way

- State: open
- Kind: tests
- Found by: a review of the records
- Test: none yet

`FaultSuiteTest` allows `TOO_SLOW` and `TOO_MANY_REFUSED`. The five are marked `intermittent`. `RollingUpgradeTest` and one case of `LauncherTest` also skip themselves where their tools are missing.
