# A nameless boat vanishes when it anchors near a yacht that sends AIS and gives no echo

- State: fixed
- Kind: picture
- Found by: an independent test of craft that meet
- Test: `EncountersTest.aBoatIsShownAtAnchorNearAYachtWithNoEcho`

At 170 m, the boat was absent for about 500 s. `Echoes.standsFor` takes the only echo within half a long hull for the yacht's own, though it was seen to arrive while her fixes stood still.

It has the same root as the other wrong merges, and [the same fix](../encounters.md).
