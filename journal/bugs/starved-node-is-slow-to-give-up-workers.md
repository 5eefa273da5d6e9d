# A node that other programs starve of CPU can keep its workers for over 5 s

- State: open
- Kind: stalls
- Found by: [the fault suite](../promises-of-0.14.0.md), in `starved`
- Test: none, since it was found after the release's last change of code, and its cause is not confirmed

The case allows 3 s. The node resigned after 5.5 s, where 0.13.0 took 2.3 s in one run on as many cores. Reports were still timely, with a worst p99 of 1.0 s, and none was refused for it.

One suspect is `Starvation.HARMLESS_FOR_MS`, which is new in 0.14.0. Once a wait has been found harmless, the node does not look again for 4 s, unless the wait grows by half.
Another is `FollowerPace`, where a peer now calls a node starved only if it could take the work itself. Two further runs passed, but their starved node seems to have had no worker.

**Tried:** 1 s for `HARMLESS_FOR_MS`. The case still failed on seven cores, where the node had workers 4 s into its starving, and by far more on four. So that is not the whole cause, and it was undone.

With the changes to [a node's return](../kill-and-return.md), one run at 3,000 objects on a busy machine had the workers leave after 7 to 10 s. It was not compared with 0.14.0. A suspect is that [a neighbour's start is now excused](returning-node-starves-its-neighbour.md).
