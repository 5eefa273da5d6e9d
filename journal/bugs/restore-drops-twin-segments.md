# A restore left out observations on a quiet coast, and exited with 0

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `KeptObservationsTest.aRestoreKeepsSegmentsThatDifferOnlyInWhatTheyHold`

Of 868 observations, 48 to 72 were missing after a restore. To make a repeated restore harmless, a shard skipped a segment if it had one with the
same start, span and size. Segments of two old shards can agree in all three.

A restored segment now carries a hash of its content, and only an equal hash is a repeat. Minutes of trails are told apart by content too. A restore
that is interrupted under 0.6.0 and finished under 0.7.0 stores some items twice. Reads list each observation once all the same.
