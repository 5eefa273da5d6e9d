# A text about another ship's distress puts its sender in distress

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `AisSignalsTest.aSafetyTextMarksItsSenderForAWhile`

"IN DISTRESS", "SINKING" and "MAN OVERBOARD" counted anywhere. They now count unless words of help or warning come before them, or the text says that
the person is recovered. See [mayday-text-dropped](mayday-text-dropped.md).
