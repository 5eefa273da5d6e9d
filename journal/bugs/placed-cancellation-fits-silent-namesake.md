# Beside a silent shard, a cancellation whose position fitted two ships ended a real alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `AlertDeskTest.aNamesakeOnASilentShardCancelsNoAlarm`

The first [fix](silent-shard-lets-namesake-cancel.md) let a position stand in for the silent shard's answer. A rough one fits both ships, so that exception is gone.
