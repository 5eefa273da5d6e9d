# Plain JSON at many times a node's capacity swamps its event loops

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `harbor-watch flood --data DIR --objects 3000 --times 95 --plain`, with three nodes on one core

Every body is received and searched for distress on the loops that also serve streams. At ten times capacity on one core, 47% of reports had no answer in 2 s.
Four loops for each node ended the total stall on two cores. Pausing a flood's sockets would hold up its distress too, and was not tried. See [overload](../overload.md).

Only a real flood on cores of its own shows it, so it has no quick test.
