# A confirmed correction was missing from an incident, with no gap, if its node was killed just after the answer

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `IncidentBundleTest.aCorrectionOfUnknownOutcomeIsAGap`

A deed's status is saved after the answer, and deeds without status 200 were dropped. The moment of one with no status, or with one of 500 and above, is now in `action_gaps`.
