# At 400,000 reports a second, nodes pause for up to half a second near their fiftieth second

- State: open
- Kind: stalls
- Found by: a review of the records
- Test: `CheckpointScheduleTest.logsThatStartTogetherSpreadTheirCheckpointsOverTheInterval`

See [the runs](../cost-of-0.12.0.md#the-pause-in-second-50). The test shows the likely cause, which no trial has confirmed: all of a node's logs write their checkpoints within a third of the interval.

**Tried:** a node began its checkpoints at least 2.2 s apart, where nine had come within 6 s. One node with twelve shards on five cores took 400,000 a second for 70 s, once with the change and once without.
Its heap grew to 3.2 GB either way, and its longest collection took 75 ms with it and 62 without. So the pause did not show, and the checkpoints are not what makes the heap grow. The change was left out.
The pause may need a host that is slow to supply new pages.
