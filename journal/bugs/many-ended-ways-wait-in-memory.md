# If thousands of tracks end in one step while they wait for the rules, and the worker fails in the next few, some raise no alert

- State: fixed
- Kind: rules
- Found by: a review of the fix for ended tracks
- Test: `RuleAlertsTest.soAreThoseOfThousandsThatEndAtOnce`

A record takes 2 MB of [their ways](takeover-loses-way-of-ended-track.md), or about 1,800 long ones, so that it cannot outgrow its log. The rest were only in memory until their turn.

Each of those now keeps its track's own rows meanwhile, and a row of some 80 bytes says that it has ended. Taking every row of a way that has no track for such a one was ruled out, since a worker of 0.12.0
leaves those behind too. The bug and its fix were shown in a model alone.
