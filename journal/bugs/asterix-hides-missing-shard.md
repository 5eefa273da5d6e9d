# `asterix` gave no sign that a shard's tracks were missing

- State: fixed
- Kind: feeds
- Found by: a review of the outputs
- Test: `AsterixRelayTest.theServiceIsDegradedWhileAShardIsMissing`

They were only left out. A CAT065 status now says *degraded* meanwhile, and *operational* afterwards.
