# A text that only opens with SOS raises distress, and a plea with no words raises nothing

- State: fixed
- Kind: distress
- Found by: a review of the known issues
- Test: `AisSignalsTest.aTextThatOnlyOpensLikeACallIsNone`, `SafetyTextTest.aPleaWithNoWordsIsNotRoutine`

Any three words after SOS passed for a ship's name, as in "SOS LIGHT FOR SALE". A name now has none of the words that make a sentence. "112", "PLEASE PLEASE", a bare position and SOS in Morse were dropped as routine.
The last is now a call, and the others go to an officer. See [safety-texts](../safety-texts.md), and [what words cannot settle](text-does-not-settle-distress.md).
