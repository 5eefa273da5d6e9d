# One of two named ships that lie side by side in an anchorage leaves the screen until her next fix

- State: fixed
- Kind: picture
- Found by: a test that was written to guard the fix of [false rafts](rough-fix-rafts-a-ship.md)
- Test: `LapsingVerdictsTest.raftedShipsAreNeverHiddenAndAreBothLiveOnceHeardInTurn`

**How it showed.** In three of four seeds, one ship of a raft was hidden within a minute of her fix.

**The cause.** The census's berth wanders between the two ships, and now and then is dropped and found again. One round with no berth within 16 m of a fix ended that fix's claim for good, and the track was then a spare.

**The fix.** A claim ends when its berth is seen to empty, or has been missing for 10 s. A rafted ship finds her berth within 30 m.
