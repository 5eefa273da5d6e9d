# A person overboard sails on with the ferry whose MMSI the officer gave

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `OfficersCallsTest.aPersonOverboardStaysWhereTheyFell`

The identity put the alert on the ferry, 2.4 NM away, and the map drew no ring for an alert with a track.

In such a call the identity is now only shown, unless it is a beacon's. The map also draws the stated place of any officer's call that has a track.
