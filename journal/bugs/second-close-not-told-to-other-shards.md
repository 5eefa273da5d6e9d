# If two closed calls of one craft have the same time, a repeat of the second can raise it again

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `DistressSignalsTest.everyShardLearnsOfTwoClosesWhoseCallsHaveOneTime`

`Ending.repeats` took the second close for a repeat of the first. It now compares all that the two showed.
