# A call that was repeated beside a silent shard stayed an emergency after its alert had been closed

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `DistressSignalsTest.aCopyThatAnotherShardRaisedIsNoEmergencyOnceItsAlertIsClosed`

The close came before the merge. The copy now becomes inactive, with a note, if the closed alert had its very calls and words, and it is on no other track. An officer closes it.
