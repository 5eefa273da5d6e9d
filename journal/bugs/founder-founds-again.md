# A founder with an empty disk founded the cluster again, and saved observations were lost unseen

- State: fixed
- Kind: data
- Found by: an independent test of the logs
- Test: `NodeIdentityTest.foundersThatReturnWithEmptyDisksWaitForANodeThatHasData`, `NodeIdentityTest.twoFoundingsRefuseEachOtherByName`, `ProvenanceTest`

A cluster of one had grown to five. Nodes 1 and 2 got new disks and started before the others. They founded the logs again and acknowledged reports.
Both histories began in term 1, so Raft took one for a prefix of the other, and what a reader got depended on who led.

An empty disk and the silence of others cannot show that a cluster is new. There are now three guards.

1. Once a node has seen the founding committed, it leaves `FILE.founded` beside its own file. No node founds while it has such a note, or hears a node that has.
2. That note goes when the file's disk does. So only node 1 founds, and only after hearing that the controller's first replicas and most of the nodes in its file are blank.
   `add` lists each new node in that file.
3. Node 1 draws an id before any log starts. Each node stores it in `founding` in its data folder, and says it in every greeting. Links between two foundings are refused.

Data of earlier releases takes the cluster's own id, which all its nodes already agree on, so the upgrade needs no decision.

An id in the controller's first entry would come too late, since two logs can differ before anything is committed. An id in each Raft message would leave gossip and
the copies of the state unguarded.

If node 1 loses its note, is given a file from before the cluster grew, and hears only blank nodes, nothing that it can see differs from a first start.
It then founds, and the third guard keeps both histories whole and apart.

**Cost.** `add` rewrites node 1's file in the cluster's folder, which drops any comments in it. A first start listens for 1.5 s. A cluster whose data folders are all emptied no longer starts afresh: it needs `init`.
