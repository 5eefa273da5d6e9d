# After one late call, a casualty's fresh call goes to a far namesake, which can then cancel it

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `DistressSignalsTest.aFreshCallTakesALateOnesAlertFromTheNamesakeThatWasWithinReach`

A call that is hours late may fairly be a far ship's. But any later signal from its place passed for a repeat. The case now notes that its track was far off, and a call from that place which cannot be the track's takes the alert off it.
