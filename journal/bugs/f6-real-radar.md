# On recordings of a real radar, boats are off the screen for nearly a tenth of the time

- State: open
- Kind: picture
- Found by: scoring recordings of a real radar
- Test: `SmallCraftTest.twoBoatsThatMostlyGiveOneEchoAreBothOnTheScreen`

0.7.0 had boats on the screen for 90.8% of the time and live for 87.8%, with two long doubles, and 0.6.0 had 91.4% and 88.1%. [The manual](../../docs/performance.md#the-picture) has the latest figures.

At 90.6%, each second off the screen was traced in the three worst scenes, 93 in all:

| the boat | about this share |
| --- | --- |
| has had only one to three plots, or one stray plot within 50 m, which makes the scorer expect it for 10 s | a half |
| lies 12 to 22 m from another, and the two mostly give one echo | a quarter |
| is seen in bursts, and is taken for an echo of a nameless object over 100 m away | an eighth |
| has ceased to give plots, or its track has slid off | the rest |

The test plays the second cause, and `aBoatThatIsSeenInBurstsIsNotTakenForAnEchoOfAnother` the third. Each is the same evidence that a hull with two echoes or a wake gives,
so showing such a track sooner would trade this bug for [doubles](f3-long-doubles-by-cause.md).

0.9.0 has 90.7% on the screen and 87.3% live, where 0.8.0 has 90.6% and 88.1%. Long doubles fell from two to one, and the seconds shown twice from 43 to 18. Live time fell only in scene 6, which had those doubles.
That came of the fixes for [long doubles](f3-long-doubles-by-cause.md), and was not traced.

0.10.0 has 39 seconds shown twice, and 0.11.0 has 43, with 88.2% live. [One run says little](../idle-rules.md#real-radar-is-too-small-to-judge-by-one-run): over 24 thinned copies both have 36, and 0.9.0 has 26. Most are in scene 6, where what seems to be one boat's wake gives plots for 15 s, gets a live track, and rolls over the other boat, which lies still. The two tracks then swap.
Doubting a track that has under 60% of a close senior's plots took 40 such seconds to 21, but cost 0.8 points of live time, and was not kept.

Refusing to merge slow, nameless tracks that one sensor has put over twelve of its errors apart moved the third cause's test from 1.66 boats to 1.68, and the recordings not at all.
[A calmer filter](f9-crowds-incomplete.md) gave half a point. Neither was kept.
