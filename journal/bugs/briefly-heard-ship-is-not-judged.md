# A track that is never confirmed, and ends with fewer than ten updates, raises no alert

- State: fixed
- Kind: rules
- Found by: a review of the promises
- Test: `EvidenceTest.aListedShipThatIsHeardTooBrieflyToBeConfirmedIsCalled`, `RuleAlertsTest.aBrieflyHeardShipIsCalledUnlessItHasATrackOnAnotherShard`

Judging all that have an identity was tried first: in one of 30 seeds of the planted events, a stray double then raised its ship's alerts again.

Such a track's way now waits while `Bearers` asks every shard whether another track has its identity, or had it in the last two minutes. If [all say no](briefly-heard-ship-beside-silent-shard.md),
it is judged. A few plots with no identity are what clutter gives, and still raise nothing.
