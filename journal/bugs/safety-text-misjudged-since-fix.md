# The first new rules for safety texts dropped some calls, and took some cancellations and drills for calls

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `AisSignalsTest.aSafetyTextMarksItsSenderForAWhile`

No release had it. "RESCUED" anywhere meant that all was well, "WARNING" meant another ship, and a cancellation allowed too few words. Recovery now
counts only right after "OVERBOARD" and with nothing left undone, and the other phrases are wider. Other wordings will still be misjudged.
