# A plea with no words raises nothing

- State: fixed
- Kind: distress
- Found by: a review of the known issues
- Test: `SafetyTextTest.aPleaWithNoWordsIsNotRoutine`

"112", "PLEASE PLEASE", a bare position and SOS in Morse were dropped as routine. The last is now a call, and the others go to an officer.
See [safety-texts](../safety-texts.md), [what words cannot settle](text-does-not-settle-distress.md), and [the false calls that remain](short-text-after-sos-raises-distress.md).
