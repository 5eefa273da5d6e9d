# A feed could wait for ever for late positions that had been stored

- State: fixed
- Kind: feeds
- Found by: a test that timed out once in CI
- Test: `LateForwarderTest.aBatchWhoseRowsAreAnsweredByTwoLanesAtOnceIsSettled`

`FeedTest.aBeaconThatIsRefusedAsAnObservationIsDeliveredAsACall` hung once. Some 1,400 loaded runs of the module did not repeat it, and the first guess was [the spool's race at a close](feed-writes-after-close.md).

The cause was read from the code. A batch with a beacon and a ship is split between two lanes, whose threads wake at the same interval, and both put their answers into one `HashMap`. If a count was lost, the batch never completed.
It then stayed in the spool, counted as waiting, and kept a feed of a file from ending. The answers are now an array and an atomic count. The new test answers one batch from two threads, and fails with the map.
