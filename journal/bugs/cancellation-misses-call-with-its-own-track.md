# A ship's cancellation does not end its call, if a wrong position gave that call a track of its own

- State: fixed
- Kind: distress
- Found by: an independent test of distress
- Test: `AlarmLifeTest.aCancellationFromTheShipEndsItsCallThatGaveAWrongPlace`

The cancellation went to the ship's track. It was passed on only to namesakes of the same owner, and not to one that seemed a second transponder, as a sharp call 2 km off does.

If the track that it fits has had no alarm for half an hour, it now goes to the nearest namesake in distress, across an edge too. Two ships that share an MMSI and have both called still cancel
only their own alarms.
