# In a large flood on small nodes, accepted reports take over 3 s to reach readers

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `SmallNodesFloodTest`, which shows the bugs of a flood together

The p99 was 4.5 to 30 s for plain JSON on one core, and 3.3 to 6.5 s for `--objects 6000 --times 40 --more-objects` on two. Time in sockets and on starved event loops
([C4](c4-json-swamps-event-loops.md)) is only partly seen by admission. A worker's limit on waiting also leaves out the step itself, which births can make half a second long.

No fix was tried.

To see it alone, run `harbor-watch flood --data DIR --objects 3000 --times 95 --plain`, with three nodes on one core.
