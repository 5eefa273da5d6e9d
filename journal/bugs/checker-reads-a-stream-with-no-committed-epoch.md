# `faults shard-lost-unseen` can report that two streams differ when one has only held an update back

- State: open
- Kind: tests
- Found by: the fault suite
- Test: none, since it takes seven real nodes

The checker compares the epoch that committed each update. Its streams that are tied to one node ask for version 1 of the binary form, which [has no room for that](two-streams-name-different-epochs.md).
So a row that such a node has held back seems to differ.

One run of two showed it, for one row. A replay showed that the tracker had written that version once, and the stream that stood out gave it under epoch 5, for 3.
The cause was read from the code, and no fix was tried. `TiedStream` could ask for version 3, but the checker would then read version 1 nowhere.
