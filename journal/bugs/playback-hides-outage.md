# Playback across an outage drew solid doubles, and did not say that the picture was frozen

- State: fixed
- Kind: reads
- Found by: an independent test of 0.9.0
- Test: `PlaybackTest.aStallIsToldAndWhatItsLateReportsBeganIsNotShownBesideTheFrozenTrack`, and `frozen.test.ts` in the browser

Reports that waited out an outage began tracks that were dated up to 30 s before any screen had them, beside the frozen tracks that they replaced. Playback also drew unconfirmed tracks as
live ones. See [the journal](../crossings-and-stalls.md). History from before 0.10.0 has no record of its outages, and plays as it did.

**What is left.** Only phases are moved to a stall's end. A track that entered the box during one is `shown` from its late report's time, which an audit found 5 to 10 s before any stream had it there.
