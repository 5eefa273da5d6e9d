# A nameless man overboard 10 m from a ship sails away on her track

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `AlarmLifeTest.aNamelessManOverboardStaysBehindTheShipThatHeFellFrom`

The report fitted the ship's track, so her cancellation ended it too. A nameless man overboard now gets a track of his own, which is merged with no ship's.
