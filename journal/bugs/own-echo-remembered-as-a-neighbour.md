# A ship's own echo is remembered as a neighbour, and stays live beside her name

- State: fixed
- Kind: picture
- Found by: an independent test of the picture, in `real-coast`
- Test: `LapsingVerdictsTest.aShipWhoseRoughFixesHaveNamedABoatIsLiveOnceWhenThatHasGone`

**How it showed.** Rough fixes named a boat 70 m abeam of their ship. When the boat was lost from sight, 33 of 100 such ships were live twice, for up to 74 s.

**The cause.** `Encounters` remembered two craft because scans had seen two echoes, and did not ask which of them the fixes belonged to.

**The fix.** An echo within the reach of rough fixes is not remembered. If scans see it in her place, her track is [unconfirmed](../verdicts-that-lapse.md) until the two are merged or part.

**What failed.** The first half alone left 5 in 100 at 11 s, since the merge waits for several scans. So did the doubt, at first: each fix put the track's review off for 6 s, though its plots had ceased. A fix no longer does.
