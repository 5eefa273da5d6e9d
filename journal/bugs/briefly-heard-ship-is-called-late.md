# A ship that is heard only once in a zone raises her alert 30 minutes later

- State: open
- Kind: rules
- Found by: a review of the records
- Test: `RuleAlertsTest.aShipThatIsHeardBrieflyInAZoneIsCalledWithinFiveMinutes`

Rules judge an unconfirmed track once it is live, has had ten updates, or ends. A ship that is heard once, under a radar that misses her, does only the last. A named track waits 30 minutes for her next fix before it ends.
So the alert comes when she is long gone. Not tried: raising it early, with `doubt`.
