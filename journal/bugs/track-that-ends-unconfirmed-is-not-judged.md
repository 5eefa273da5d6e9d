# What a track does in its last unconfirmed seconds raises no alert

- State: fixed
- Kind: rules
- Found by: a review of the promises
- Test: `EvidenceTest.aTrackThatEntersWhileUnconfirmedAndIsNotHeardAgainIsCalled`, `EvidenceTest.aTrackThatStaysUnconfirmedIsPairedUnlessItMayBeTheOthersDouble`

A track that ended before it was live again or [believed](unconfirmed-track-never-judged.md) took its unjudged way with it. `collision` and `meet` also began only between live tracks.

That way is now judged when the track ends, if the track had been judged before, or [had ten updates](briefly-heard-ship-is-not-judged.md). A stray double is known by another track that was at its place then, and has no other identity.
If that track is on another shard, both are called. A believed track is paired too, unless it may be the other's double.
