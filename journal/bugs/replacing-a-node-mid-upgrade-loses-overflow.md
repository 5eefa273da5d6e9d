# With no archive, replacing a lone node in the middle of an upgrade from 0.14.0 can lose the older audit log

- State: open
- Kind: data
- Found by: an independent test of the fixes
- Test: none, since it takes a real node of 0.14.0

This is what is left of [the overflow that left with its node](replaced-node-takes-overflow-along.md). A lone node was replaced by one of 0.14.0, and all nine of its `overflow/` files were lost.
The wait for those files is the controller's, so there is none while a node of 0.14.0 leads that. No fix has been tried. Finish the upgrade before you remove a node.
