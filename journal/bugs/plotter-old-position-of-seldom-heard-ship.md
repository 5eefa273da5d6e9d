# A plotter is given the old position of a ship that seldom reports as the present one

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `NmeaRelayTest.aShipThatSeldomReportsIsCarriedOnAsACoastingOneIs`

A ship that reports every three minutes does not coast, so her fix went out unmoved and with no second, up to 1 km astern. A moving ship is
now reckoned forward as soon as her fix is too old for AIS to state its second. One in distress stays where she was heard, with no speed.
