# A nameless ship sails on under the name of the boat that boarded it

- State: fixed
- Kind: picture
- Found by: an independent test of craft that meet
- Test: `EncountersTest.aBoardedShipIsNamelessOnceTheBoatHasLeft`

The boat sends AIS and gives no echo. The two are merged alongside. When the boat leaves, `Partings` sees an echo that keeps its course, and takes the boat's true fixes for false ones.

It has the same root as the other wrong merges, and [the same fix](../encounters.md). While the two touch, the ship is shown unconfirmed.
