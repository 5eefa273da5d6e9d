# "SOS HULL IS BREACHED" raises only a warning

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `AisSignalsTest.aShortSosIsACallWhateverItsWords`

It came with an attempt to [pass over idle texts](short-text-after-sos-raises-distress.md), which is undone.
