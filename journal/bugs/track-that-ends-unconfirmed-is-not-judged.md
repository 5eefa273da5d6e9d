# What a track does in its last unconfirmed seconds raises no alert

- State: open
- Kind: rules
- Found by: a review of the promises
- Test: `EvidenceTest.aTrackThatEntersWhileUnconfirmedAndIsNotHeardAgainIsCalled`

A track that ends before it is live again or [believed](unconfirmed-track-never-judged.md) takes its unjudged way with it. `collision` and `meet` also begin only between live tracks.
Judging such ways would call stray doubles, as one did in the planted events. The rules would need to know why the tracker doubts a track.
