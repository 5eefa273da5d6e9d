# A trail skipped a point where its track changed shard

- State: fixed
- Kind: reads
- Found by: an independent test of 0.9.0
- Test: `HistoryTest.aTrailKeepsItsPaceThroughAHandoffAndPlaybackHasEachOfItsPoints`, `EdgesTest.theRowAtWhichATrailIsDueItsNextPointIsMarkedAfterAHandoff` and `RevisedTrailTest`

An aircraft that reported every 1.05 s had points 2.1 s apart, but 3.15 s at 5 of 7 handoffs. The new shard counted from the position at which the track arrived, which reads
[leave out](trail-point-too-soon-at-handoff.md) if it comes too soon.

No shard can mend that alone. Which of two alternate reports are points depends on the whole trail before, so storing more points at the seam only moves the long gap to where that stops.
The phase must cross with the track, and only the tracker's row does. So the tracker follows the same rule, `TrailSpacing`, and keeps the age of the last point in the memo. After a handoff it marks the
row at which the next is due. History still decides all other points, since its state is exact after a takeover and a memo can be 4 s old. Old records have no such mark, and replay as they did.

Two more points were lost in the same way. Playback thinned by the step before it left out close points, so one that was about to go took its step from the next. And a correction that came under 2 s after
another replaced a point and was then left out itself. It now corrects that point where it stands.

The gaps were then right to a millisecond or two, but not exactly. A track forgets its last sensor at a handoff, so a lone sensor's clock was calibrated against its own reports. It no longer is.

**What is left.** The first handoff of a fast track after a takeover can still have one gap of up to 2 s more.
