# A listed ship that comes and goes while its shard cannot get the list raises no alert

- State: fixed
- Kind: rules
- Found by: a review of the fix for late zones
- Test: `RuleAlertsTest.soItDoesByAListAndCallsNoShipTwice`

[The kept ways](zone-unjudged-after-two-minutes-without-it.md) were judged only by late zones. They are now also judged by each entry that the worker lacked. The bug and its fix were shown in a model alone.
[Other late rules, and a change of worker](late-rules-miss-pairs-and-lists.md), are an open bug.
