# If thousands of tracks end in one step while they wait for the rules, and the worker fails in the next few, some raise no alert

- State: open
- Kind: rules
- Found by: a review of the fix for ended tracks
- Test: `RuleAlertsTest.soAreThoseOfThousandsThatEndAtOnce`

A record takes 2 MB of [their ways](takeover-loses-way-of-ended-track.md), or about 1,800 long ones, so that it cannot outgrow its log. A cure would leave each way's own rows in place, and
mark them. That was not tried.
