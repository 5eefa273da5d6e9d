# Under a wrong `identify`, a craft could cancel a nameless boat's alarm, or end another's by repeating its own cancellation

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `DistressSignalsTest.norDoesACallerCancelTheNamelessBoatThatWasTakenForIt`, `DistressSignalsTest.andSoInEveryOrder`

[The first fix](mistaken-identify-ends-other-call.md) covered only two named calls in one alert. A cancellation now ends a call under another identity only if its sender has had no alert of its own within the hour.
