# A ship that was heard too briefly to be confirmed raised no alert while a shard was away for two minutes

- State: fixed
- Kind: rules
- Found by: an independent test of the fixes of the rules
- Test: `RuleAlertsTest.besideAShardThatDoesNotAnswerSheIsCalledInDoubtAfterTheWait`

That shard may have her true track, so the wait used to end in nothing. It now ends in an alert with `doubt`. The price is that a few false fixes of one of that shard's ships raise such an alert too.
[They once did](false-fixes-raise-alarm-in-mixed-cluster.md) after 20 s, with no doubt, and all through an upgrade.

On five real nodes with three copies, two were killed so that two shards had no majority. All seven craft that were heard once on the other shards were called with `doubt`, two minutes after their tracks ended.
A cut link does not show it, since messages then go by a third node.
