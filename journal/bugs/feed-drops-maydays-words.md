# A feed passed on a MAYDAY without its words, so new ones neither showed nor sounded

- State: fixed
- Kind: distress
- Found by: a review of the fix for new words
- Test: `AisSignalsTest.aMaydaysWordsArePassedOnWithOrWithoutAPlace`

A text that was plainly a call became an observation, which has no words, or a call without them. It is now also posted as a call with its words and the same time.
