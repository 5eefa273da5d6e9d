# In a cluster of over five nodes, a shard stops if most of its own five copies are down, though most nodes are up

- State: open
- Kind: stalls
- Found by: a review of the design
- Test: `LostMajorityTest.newReportsAreSavedEverywhereWhileSevenNodesOfTenAreUp`

An acknowledged report is on 3 of 5 replicas. If those three are down, no other node has it, and going on would lose it or apply it twice. To outlast
every minority of N nodes, each report would have to be on a majority of all N, so that no node that is added would add capacity. The brief's own
rule, 2 of 3 replicas, allows the same failure in any cluster of five or more nodes.

That holds for saved reports, but not for new ones, so it is open. Left to try: lending the shard's cells to another, which is a redesign.
