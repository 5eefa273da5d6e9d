# `precompile` needs more than a port's machine's 4 GiB, and can get the node beside it killed

- State: open
- Kind: stalls
- Found by: an independent test of the operator's tools
- Test: none, since only a minute of real processes, with over 4 GiB, shows what they use

The manual gives a port's machine 4 GiB, and has an upgrade run `precompile` there while the node serves. Together they reached 4,705 and 5,179 MiB in two runs, and `precompile` alone 4,094.
Those runs only measured. A real machine with no swap must kill a process, probably the node. A script that precompiles on all machines at once could so stop the cluster.

`PrecompileCommand` starts three nodes and a load, each with the heap of a node that has the machine to itself. Nothing looks at the free memory. No fix has been tried.
