# A relayed DSC alert is dropped if the ship in distress has no known MMSI

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `AisSignalsTest.aRelayNeedsNoShipsNumber`

`SelectiveCall` asked for nine digits. Such a call now gives a nameless observation in distress. One with neither a ship nor a position is logged as
undecodable.
