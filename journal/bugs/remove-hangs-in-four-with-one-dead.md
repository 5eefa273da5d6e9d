# With four nodes and one dead, `remove` or `drain` of another waits and does not say why

- State: fixed
- Kind: stalls
- Found by: an independent test of the operator's tools
- Test: `AdminTest.aDrainNamesTheOtherNodesThatItMayBeWaitingFor`

The dead node counts as one of the three that remain, and the copies have nowhere to go until it is back or replaced. Waiting is right, but the commands were silent.

They now name each other node that is down or waiting. They do not refuse, since a node may be down only for a restart.
