# After a restore with a gap, playback omitted silent ships from a time that it called whole

- State: fixed
- Kind: reads
- Found by: an independent test of the fixes
- Test: `PlaybackTest.theTimeInWhichAnyOtherShipIsInDoubtIsNotClaimed`, `PlaybackTest.norIsTheSilenceOfACasualtyThatWasHeardOnlyInTheGapButAllAfterItIs`

A ship that is silent from before a gap until the backup cannot be told from [one that ended in it](playback-ghosts-after-gap-in-restore.md). It was left out, and the reply
claimed that time. The same held after any gap for a ship that was last heard in it, even a casualty, for up to 30 minutes.

What was in the gap is gone, so no guess can be right for all of them. Playback now lists a gap in trails until 32 minutes after its end, or until the backup
if that is sooner, and `oldest` lies after that. It still gives all that it has for that time, and in doubt it shows a casualty.

Listing only the times of the ships that are in doubt was ruled out. A ship that was heard only in the gap leaves nothing to doubt, and `oldest` would depend on the box.

**The cost.** Up to 32 more minutes are not claimed after each gap, though most tracks in them are there. The test that was expected to fail asked for the silent
ship to be shown, which the same bytes forbid for a ship that ended. It now asks that the time is not claimed.

Both cases that showed a wrong answer after a gap were run again on real processes.
