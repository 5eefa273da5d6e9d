# With no archive, a flood of false distress can cost a casualty part of her record until she is acknowledged

- State: open
- Kind: data
- Found by: a review of the records
- Test: `CasualtyRecordsTest.norToOneThatNobodyHasAcknowledgedYet`

This is what is left of [the flood of calls](flood-of-calls-costs-a-casualtys-record.md). A flood that is spread over many sensors' names shares the room and the turns of real casualties.
Nothing in the calls tells them apart. An officer's acknowledgement does, but what has expired by then is gone.
