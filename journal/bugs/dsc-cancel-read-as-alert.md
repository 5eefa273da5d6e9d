# A ship's cancellation in format 12 is read as a new alert

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `AisSignalsTest.onlyAShipsOwnAcknowledgementCancelsItsAlert`

Only the all-ships form was known. Format 12 now cancels if the address and the ship in distress are both given and equal. One gateway puts a real
alert's MMSI in the second field and leaves the address out, so that form stays an alert.
