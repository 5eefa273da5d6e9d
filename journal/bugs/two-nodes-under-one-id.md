# `add` in an old copy of the cluster's folder gave out a live node's id, and plain restarts then lost saved observations

- State: fixed
- Kind: data
- Found by: an independent test of the logs
- Test: `NodeIdentityTest.aNodeThatWasGivenAnothersIdStopsAndSaysWhyEvenWhileTheHolderIsDown`

Links knew a peer only by the id in its certificate, and the controller took the second node 4 for a change of address. The two stood in for each other,
so one voted without what the other had acknowledged.

A node now claims its id for its public key, in the cluster's state, before it joins. The first claim wins. Links refuse any other key under that id, and its holder exits
with 1 and says how to get a free id. A member of an upgraded cluster claims its id at its first start. Until then, a node of that cluster without logs must have that member's address.

Having `add` ask the cluster would not be enough, since it must work while the cluster is out of reach, and two copies of the folder can be used at once.

Two machines that are given the very same file still pass for one node.
