# Plain JSON at many times a node's capacity swamps its event loops

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `SmallNodesFloodTest`, which shows the bugs of a flood together

Every body is received and searched for distress on the loops that also serve streams. At ten times capacity on one core, 47% of reports had no answer in 2 s.
Four loops for each node ended the total stall on two cores. Pausing a flood's sockets would hold up its distress too, and was not tried. See [overload](../overload.md).

To see it alone, run `harbor-watch flood --data DIR --objects 3000 --times 95 --plain`, with three nodes on one core.
