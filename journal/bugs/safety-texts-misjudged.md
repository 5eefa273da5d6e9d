# Some safety texts raise distress wrongly, and some calls are only shown as texts

- State: open
- Kind: distress
- Found by: a review of the known issues
- Test: `AisSignalsTest.aTextThatOnlyOpensLikeACallIsNone`

Patterns judge the words: see [safety-texts](../safety-texts.md). "SOS CALLED OFF" now cancels, but a short text that opens with
SOS is still a call. Judging better needs real traffic.
