# Occurrences get no alert though every stated limit has room

- State: fixed
- Kind: rules
- Found by: an independent test of the stated limits
- Test: `RuleAlertsTest.occurrencesThatComeInOneStepAllHaveAlerts`

An unstated limit of 10,000 new alerts in a step counted the rest as a storm. It is gone: an update beyond the step's budget [waits in a row](crossing-lost-while-unconfirmed.md), and is judged in a later step.
