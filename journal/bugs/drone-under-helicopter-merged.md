# A drone that hovers 170 m below a helicopter is merged with it

- State: fixed
- Kind: picture
- Found by: an independent test of craft that meet
- Test: `EncountersTest.aDroneAndTheHelicopterAboveItAreBothShown`

One of the two is absent for about 170 s, and one stays unconfirmed after they part. `Identities.canCarryBoth` takes two flights with identities of different schemes for one within 200 m of height, even a drone and an aircraft.

It has [the same root](drone-over-boat-takes-its-track.md) as the other wrong merges. The methods were read, not traced, and no fix has been tried.
