# Hovering drones under one placeholder uid had one track between them

- State: fixed
- Kind: picture
- Found by: an independent check of 0.9.0
- Test: `TransponderTest.craftAtRestThatShareAnIdentityAndStateNoVelocityEachHaveATrack`

The cause and the fix are those of [the boats that share an MMSI](shared-mmsi-hides-boats-at-rest.md).
