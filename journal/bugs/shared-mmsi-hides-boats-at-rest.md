# Boats at rest that shared an MMSI and stated no speed had one track between them

- State: fixed
- Kind: picture
- Found by: an independent check of 0.9.0
- Test: `TransponderTest.craftAtRestThatShareAnIdentityAndStateNoVelocityEachHaveATrack`

Their fixes were read as one boat's dashing about. Places that an identity keeps coming back to now get a track each, by their fourth reports; see [the transponder's record](../transponder-record.md).
