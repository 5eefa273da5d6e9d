# If a track ends while its updates wait for the rules, and its shard then changes worker, they raise no alert

- State: fixed
- Kind: rules
- Found by: a review of the code
- Test: `RuleAlertsTest.soIsTheWayOfATrackThatEndedWhileItWaited`

Its rows went when it ended, and its last updates waited only in the worker's memory. What is left of them at the end of a step is now a row on the
shard (`EndedWays`). A record takes 2 MB of those, and [the rest keep their own rows](many-ended-ways-wait-in-memory.md).
