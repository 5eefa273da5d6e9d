# Under a wrong `identify`, a late copy of an old call ended the new one, and an alarm stood though both had cancelled

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `DistressSignalsTest.andSoInEveryOrder`

[A fix](mistaken-identify-ends-other-call.md) caused it. The case kept the label's call that came last, and had one time for both callers. It now keeps the newest, and a time for each.
