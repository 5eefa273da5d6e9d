# A large cluster that is overloaded can take up to 10 s to publish accepted reports

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `ShortOfTimeTest.aWorkerAcceptsNoMoreThanAnotherNodeCanPublish`

On 0.5.0, 48 nodes at 8 million reports a second were late on 9 of 18 coasts, and five busy nodes of 2 cores had a reader 40 s behind. Admission has been rebuilt since, but has not run on over six machines.

The test is a model of one cause, found by reading: a worker heeds only its own node's publishing, and a reader's node must publish every shard. Gossiping that lag would let one slow node
close the whole cluster, so it was not done. The real case, `harbor-watch check --data DIR --coasts 18 --rate 450000`, against 48 nodes, was not run again.
