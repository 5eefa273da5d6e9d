# A MAYDAY text is dropped if it holds a word such as DRILL, RECEIVED or RELAY

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `AisSignalsTest.aSafetyTextMarksItsSenderForAWhile`

One such word anywhere overruled the call, even in "THIS IS NOT A DRILL". `SafetyText` first takes out denials and requests, and then counts a word
only in the phrase that gives it that meaning, such as "MAYDAY RELAY". A cancellation now ends an alarm at once, so it must name a distress: "PILOT
CANCELLED" is none.

Free text has no exact rule. In doubt it is a call, and the test's texts are model-labelled.
