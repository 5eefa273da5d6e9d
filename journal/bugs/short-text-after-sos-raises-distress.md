# A safety text about equipment raised distress, as in "SOS LIGHT FOR SALE"

- State: fixed
- Kind: distress
- Found by: a review of the journal
- Test: `AisSignalsTest.aTextThatOnlyOpensLikeACallIsNone`

Up to three words after SOS were taken for a name. Ruling out small words such as IS and FOR was tried, and [lost real calls](sos-with-is-no-longer-distress.md).
Now only a whole text about the trade or upkeep of equipment is ruled out, and it still raises a warning for a person to judge.
[Words that may be a name](sos-before-a-name-is-a-call.md) still sound.
