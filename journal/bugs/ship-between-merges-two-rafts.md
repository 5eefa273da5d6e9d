# Two MAYDAYs 5 km apart become one when their ship is heard between them

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `OfficersCallsTest.aShipBetweenTwoRaftsThatBearHerIdentityDoesNotMergeTheirCalls`

Both alerts went to the ship by her identity, and any two on one track were merged, with one's words at the other's place. Officers' calls now share an alert only if one craft can have made both, or if one names the track and the other was on the spot.
