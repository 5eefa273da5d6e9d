# A new cluster never started if node 1 lost its data folder in the first second

- State: fixed
- Kind: stalls
- Found by: an independent test of the fix for second foundings
- Test: `ProvenanceTest.aFounderThatLostItsDiskGoesOnFoundingOnlyIfNobodySawTheFoundingCommitted`

[Founding once](founder-founds-again.md) brought this in, and no release had it. Node 1 took its own id back from a peer, but no longer knew that it was founding, so nobody did.

It now goes on under that id, on the same conditions as for a first founding. A node that takes the id from a founded cluster also stores that it was founded, so it can never be a witness for this.
