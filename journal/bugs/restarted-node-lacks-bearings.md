# A node that had been down showed none of the bearings that came meanwhile

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `StatedLimitsTest.aNodeListsTheBearingsThatCameWhileItWasDown`

The node that saved a bearing told the others once. After a restart, `/v1/bearings` gave 2, 0 and 2 on three nodes, and a console's lines vanished under LIVE.

A node that is read now asks the others first: all of them after a rest, and then one in turn each second, so the cost does not grow with the cluster. A node that does not answer delays a read by half a second.
If every node restarts, the last two minutes' bearings are only among the stored observations.
