# Without the controller, a new feed or sensor was never missed, and casualties were copied again every 10 s

- State: fixed
- Kind: feeds
- Found by: a reading of the code for uses of the controller
- Test: `SensorWatchTest.aSensorAndAFeedThatComeAndDieWithoutTheControllerAreMissedAndSavedLater`, `CasualtyRecordsTest.withoutTheControllerEachStretchIsCopiedOnceAndCanBeRead`

Each waited for a row in the registry before it did its work. A new feed's health was refused, and a new sensor had no habits, so neither could raise an alert by dying. The copying of casualties' observations
stopped at its first file, which no read could find, and began again each round.

Each now keeps what the registry has yet to take in memory, acts on it, and saves it when it can. Reads also find the copies on their node's disk that are not yet listed.
A restart of the node that holds such notes, before the controller is back, makes it learn or copy again.
