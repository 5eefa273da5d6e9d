# Every thirty seconds, all of a busy cluster's checkpoints come together and hold up its commits

- State: fixed
- Kind: stalls
- Found by: a review of the records
- Test: `CheckpointScheduleTest.logsThatStartTogetherSpreadTheirCheckpointsOverTheInterval`, `CheckpointScheduleTest.logsThatALoadHasMadeWriteTogetherGoBackToTheirOwnMoments`

**How it showed.** At 400,000 reports a second, nodes [paused for up to half a second](../cost-of-0.12.0.md#the-pause-in-second-50) near their fiftieth second. In the national service, sixty replicas wrote 2 GB of checkpoints
within two seconds, and in such bursts a log's own write took up to 0.58 s.

**The cause.** Each replica counted its interval from its last checkpoint, and the first ones all fell within a third of it. A rise in the load made all write early at once, which put them in step for good.

**The fix.** Each replica has its own moment in the interval, and goes back to it. The most in two seconds fell to between 0.52 and 0.79 GB.

**What that did not cure.** Single writes still took up to 0.6 s, on a disk that six nodes shared and a host that was busy. So it is not shown that this was the whole cause of the pause.

**A wrong guess** was that checkpoints make the heap grow. One node that began its checkpoints at least 2.2 s apart grew to 3.2 GB as before.
