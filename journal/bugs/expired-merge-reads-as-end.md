# A held track whose merge has expired is given as ended, at its last kept position

- State: fixed
- Kind: reads
- Found by: a review of the code
- Test: `ArchiveTest.aHeldTrackIsStillMergedOnceThatHasExpired`, `ArchiveTest.aMergeLongAfterAHoldIsKeptUntilItsRelease`

This remained of [its 404](held-track-is-not-found.md). A hold kept a track's last update only if that lay within it.

As a pack expires, `HeldMerges` now looks for the tracks that are merged in it among what each earlier hold has, on every shard. Those last
updates stay, without their points, until the hold is released. That reads the index of each held pack once for each pack that expires. A merge
that 0.12.0 has already let expire is gone.
