# Slow readers of /v1/cot or of OGC pages ended a node with OutOfMemoryError

- State: fixed
- Kind: access
- Found by: an independent stress test
- Test: `PictureEndpointsTest.readersThatStopAreRefusedOrCutBeforeTheyHoldMoreThanTheBudget`

With 60,000 ships, 800 clients that did not read ended the node in 45 s. Each held its own copy of the picture and a table of what it had been told,
about 8 MB, which nothing counted. OGC pages had the same gap.

Both now count toward the budget of [stalled-downloads-hang-node](stalled-downloads-hang-node.md). Like reads share one copy. CoT events are written
off the event loops, and work for a client that has gone is dropped from the queue, which would otherwise keep its copy alive. On a busy node a CoT
round now gives way to observations.
