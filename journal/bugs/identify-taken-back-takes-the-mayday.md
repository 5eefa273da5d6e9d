# Taking back an identity takes an officer's MAYDAY off the track that she chose

- State: fixed
- Kind: distress
- Found by: a reading of the code
- Test: `OfficersCallsTest.aCallStaysOnItsTrackWhenAnIdentityIsTakenBack`

The chosen track was not kept, so the alert counted as placed by its identity alone. The track is now part of the call. The alert stays, and loses only the identity.
