# `precompile` needed more than a port's machine's 4 GiB, and could get the node beside it killed

- State: fixed
- Kind: stalls
- Found by: an independent test of the operator's tools
- Test: `HeapSizeTest.precompileTrainsOnSmallHeapsAndDeclinesWhereEvenThoseWouldNotFit`

The manual gives a port's machine 4 GiB, and has an upgrade run `precompile` there while the node serves. Together they reached 4,705 and 5,179 MiB in two runs, and `precompile` alone 4,094.
Those runs only measured. A real machine with no swap must kill a process, probably the node. A script that precompiles on all machines at once could so stop the cluster.

`PrecompileCommand` started three nodes and a load, each with the heap of a node that has the machine to itself. Nothing looked at the free memory.

The launcher now gives each of them 384 MiB of heap, and all of them together reached 2,474 MiB. It declines with under 2,700 MiB free. Since the node beside it may grow meanwhile, it also asks Linux to end the training first.
The cache is as good: a new cluster's compilers took 5.6 CPU seconds in its first 10 s of load, against 6.0 and 6.1.
