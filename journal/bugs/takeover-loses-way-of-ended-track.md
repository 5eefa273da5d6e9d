# If a track ends while its updates wait for the rules, and its shard then changes worker, they raise no alert

- State: open
- Kind: rules
- Found by: a review of the code
- Test: `RuleAlertsTest.soIsTheWayOfATrackThatEndedWhileItWaited`

Its rows go when it ends, and its last updates wait only in the worker's memory. That is for a step or two, unless the worker lacks rules or is far behind with them.
