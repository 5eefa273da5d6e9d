# A small node at its limit of tracks pauses for up to a second, and has run out of memory

- State: open
- Kind: stalls
- Found by: trials on real nodes, and an independent test of the limits
- Test: none, since it takes real heaps that are full

- With a heap of 1 GB or less, a node near its limit ran out of memory in two runs of four. Four later runs with 768 MiB and only transponders did not repeat that. Radar tracks keep more.
- With a port's heap and 378,000 moving ships, full collections took 0.4 to 1.2 s. Each shard changed its worker three to nine times in four minutes, which had one kill.

`HeapBudget` gives tracks 70% of the heap, which may leave too little on a small one. No lower share has been tried.
