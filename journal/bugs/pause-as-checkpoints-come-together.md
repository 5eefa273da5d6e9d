# At 400,000 reports a second, nodes pause for up to half a second near their fiftieth second

- State: open
- Kind: stalls
- Found by: a review of the records
- Test: `CheckpointScheduleTest.logsThatStartTogetherSpreadTheirCheckpointsOverTheInterval`

See [the runs](../cost-of-0.12.0.md#the-pause-in-second-50). The test shows the likely cause, which no trial has confirmed: all of a node's logs write their checkpoints within a third of the interval. No fix was tried.
