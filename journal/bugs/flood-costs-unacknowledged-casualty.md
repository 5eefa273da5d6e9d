# With no archive, a casualty whose call comes amid a flood of false distress can lose part of her record until she is acknowledged

- State: open
- Kind: data
- Found by: a review of the records
- Test: `CasualtyRecordsTest.norToOneWhoseCallComesAmidIt`

This is what is left of [the flood of calls](flood-of-calls-costs-a-casualtys-record.md). A flood that was spread over many sensors' names shared the room and the turns of all real casualties.
Those from before the flood, and officers' calls, now keep theirs (`norToOneThatNobodyHasAcknowledgedYet`).

One that a sensor reports amid it differs in no field from the false ones, and the disk cannot keep them all. An officer's acknowledgement tells her apart, but what has expired by then is gone.
Left to try: count by token and not by sensor. An alert does not know the token of a report.
