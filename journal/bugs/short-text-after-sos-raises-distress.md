# A short safety text that opens with SOS raises distress even if it is no call, as in "SOS LIGHT FOR SALE"

- State: open
- Kind: distress
- Found by: a review of the journal
- Test: `AisSignalsTest.aTextThatOnlyOpensLikeACallIsNone`

Up to three words after SOS may be a name. Ruling out small words such as IS and FOR was tried, and [lost real calls](sos-with-is-no-longer-distress.md). In doubt, it sounds.
