# Five tests of open bugs passed either way, and two tests could skip themselves

- State: fixed
- Kind: tests
- Found by: a review of the records
- Test: `ExpectedFailureTest.aPassFails`

Each of the five played one seed, and any change of the product drew anew whether it failed. Three no longer did. Each now plays several, and stops at the first that fails.
`RollingUpgradeTest` and `LauncherTest` now fail where a release or a mount namespace is missing, and say what to do.
