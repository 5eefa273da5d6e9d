# After a shard has lost records, a resent report can be applied twice if the shard that took over its cell is silent for 2 s

- State: open
- Kind: data
- Found by: the cluster simulation
- Test: `ClusterSimulationTest.appliesNothingTwiceThoughACellsOwnerIsSilentAfterARewind`

It takes a vouch for old disks, or the loss of every copy. The rewound shard has forgotten giving the cell away, and `Recovery.mayAdmit` stops waiting
for the others' maps after 2 s. With their answers lost for 8 s, most seeds apply a report twice.

No fix has been tried. Waiting without limit would let one dead shard stop all others after any outage. Two narrower ways remain: wait without limit
only where a replica was vouched for or began blank, or only for cells that the controller's confirmed map gives to another shard.
