# Two calls that officers enter half a mile apart become one, and the first position is lost

- State: fixed
- Kind: distress
- Found by: an independent test of the clients and connectors, and one of the console
- Test: `OfficersCallsTest.callsByPositionStayApartHoweverNearAndWhateverTheirKinds`

Nameless calls within about 750 m were one craft's, and the newest gave the place. So a PAN-PAN or a mark moved a MAYDAY, even onto another boat's track, and a second MAYDAY made no sound.
After 15 minutes, or at once for two PAN-PANs, the second "replaced" the first.

An officer's call now joins another only by key, track or identity. Among a sensor's calls, a text no longer moves a call, and a position that is not shown is noted from 50 m, where it took a mile.
The console's invented identities for marks are gone. `casualties.test.ts` has the four orders in a browser.
