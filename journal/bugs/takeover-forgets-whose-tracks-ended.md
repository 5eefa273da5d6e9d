# After a change of worker, false fixes of a ship whose true track has just ended raise an alarm

- State: fixed
- Kind: rules
- Found by: a review of the fix for briefly heard ships
- Test: `RuleAlertsTest.aNewWorkerKnowsWhoseTracksHaveLatelyEnded`

A few fixes raise nothing if their ship had a track elsewhere in the last two minutes. Only a worker's memory had the identities of the ended ones (`Bearers`). They are now rows on the shard, which cost
eight bytes for each named track that ends while there are rules. It was shown in a model alone.
