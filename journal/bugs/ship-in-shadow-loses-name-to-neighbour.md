# A ship that turns into a radar shadow can lose her name to the nameless boat that sailed near her

- State: fixed
- Kind: picture
- Found by: an independent test of craft that meet
- Test: `EncountersTest.aShipThatTurnsIntoAShadowLeavesHerNeighbourNameless`

It shows in about half of the runs, and lasts for minutes. Once the recent scans no longer show both, the boat is merged as the ship's echo, though it is 150 m off on another course.

It has the same root as the other wrong merges, and [the same fix](../encounters.md). That missed a ship that reports often, and a boat that is unconfirmed, which were
[mended later](../next-fix.md) (`ShadowTest.soSheDoesBesideABoatThatHasKeptHerCompany`).
