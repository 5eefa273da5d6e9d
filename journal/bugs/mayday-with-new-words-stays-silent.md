# A call with new words of trouble does not sound an acknowledged alert

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `DistressSignalsTest.aCallWithNewWordsOfTroubleSoundsAgain`

Whether words sounded went by their signal's priority, which for a call says nothing of them. It now goes by the words.
