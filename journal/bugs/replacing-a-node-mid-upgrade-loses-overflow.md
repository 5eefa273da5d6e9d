# With no archive, replacing a lone node by one of 0.14.0 could lose the older audit log

- State: fixed
- Kind: data
- Found by: an independent test of the fixes
- Test: `PlacementTest.aLoneNodeThatIsReplacedKeepsTheControllerUntilOthersHaveItsFiles`

This was left of [the overflow that left with its node](replaced-node-takes-overflow-along.md). A lone node was replaced by one of 0.14.0, and all nine of its `overflow/` files were lost.
The wait for those files is the controller's, and the controller had by then moved to the node of 0.14.0, which does not wait.

A lone node now keeps the controller until its files have been copied. So the cluster depends on it for those seconds longer. In a larger cluster, every file is on a majority.

With a real node of 0.14.0 as the replacement, all four files came across.
