# A track that is never confirmed, and ends with fewer than ten updates, raises no alert

- State: open
- Kind: rules
- Found by: a review of the promises
- Test: `EvidenceTest.aListedShipThatIsHeardTooBrieflyToBeConfirmedIsCalled`

A few nameless plots are what clutter gives. Judging those that have an identity was tried: in one of 30 seeds of the planted events, a stray double then raised its ship's alerts again.
A cure must ask all shards whether another track has had that identity.
