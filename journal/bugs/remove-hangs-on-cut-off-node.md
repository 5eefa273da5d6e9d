# `remove` and `drain` waited for good, and called healthy nodes down, if the node that they asked was cut off

- State: fixed
- Kind: stalls
- Found by: an independent test of the operator's tools
- Test: `RemoveCommandTest.aNodeThatIsCutOffIsLeftForOneThatIsNot`, `RemoveCommandTest.aViewFromBeforeTheNodeJoinedIsNoProofThatItIsDone`

The others finished the removal within seconds. The command stayed with the first node that answered, which went on giving its last view.

Both commands now pass over a node that hears no leader of the controller. If no node that answers does, they say so and wait. The same loop took a
view from before the node had joined as proof that it was gone, or empty. `remove` now waits until the node is listed as removed, and `drain`
until it is listed with no copies. No other command polls this path. `status` and `vouch` ask once, and are meant to show one node's view.

The tests failed before the fix. The case that showed it passes on real processes. `drain` was run only against stand-in servers.
