# A ship's own echo is remembered as a neighbour, and stays live beside her name

- State: fixed
- Kind: picture
- Found by: an independent test of the picture, in `real-coast`
- Test: `LapsingVerdictsTest.aShipWhoseRoughFixesHaveNamedABoatIsLiveOnceWhenThatHasGone`

**How it showed.** Rough fixes named a boat 70 m abeam of their ship. When the boat was lost from sight, 33 of 100 such ships were live twice, for up to 74 s.

**The cause.** `Encounters` remembered two craft because scans had seen two echoes, and did not ask which of them the fixes belonged to.

**The fix.** While scans see an echo in her place, and it lies within the reach of her rough fixes, her track is [unconfirmed](../verdicts-that-lapse.md), whatever she remembers. One ship in 200 of that scene is still double, for 15 s, which was not traced.

**What failed.** Not remembering such an echo at all [merged real neighbours](faded-ship-merges-with-her-neighbour.md). The doubt at first came too late: each fix put the track's review off for 6 s, though its plots had ceased. A fix no longer does.
