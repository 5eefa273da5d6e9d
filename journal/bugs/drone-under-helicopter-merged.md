# A drone that hovers 170 m below a helicopter is merged with it

- State: fixed
- Kind: picture
- Found by: an independent test of craft that meet
- Test: `EncountersTest.aDroneAndTheHelicopterAboveItAreBothShown`

One of the two is absent for about 170 s, and one stays unconfirmed after they part. `Identities.canCarryBoth` takes two flights with identities of different schemes for one within 200 m of height, even a drone and an aircraft.

It has the same root as the other wrong merges, and [the same fix](../encounters.md). Asking a drone and an aircraft to agree within 100 m of height doubled drones that send a pressure altitude too, and was undone.
