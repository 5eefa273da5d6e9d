# One device's tag block dates another sender's AIS reports

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `AisSignalsTest.aTagBlockDatesNoOtherSentence`

One `Envelope` served a whole socket, and several branches did not clear it. Each link now has its own, which is cleared in one
place. Only a later part of a message or a group takes up what an earlier one stated.
