# A small named boat can have two live tracks side by side for over 10 s

- State: open
- Kind: picture
- Found by: an independent coast of 30,000 objects, with no fault
- Test: `BrokenWorldsTest.aBoatThatSharesItsIdentityAndStatesAnOldVelocityIsLiveOnce`

One of [19 long doubles](unfed-flight-stays-live.md) was a boat of 24 m, with tracks 29 m apart. Its record was not kept. If the second track was nameless, [the rule for close tracks](../two-only-while-shown-two.md) should cover it.
But that is not shown: thousands of lone boats under one or two biased radars had no such double before the rule either.

The test's boat has two named tracks 86 m apart. It shares its identity, states an old velocity and is seldom heard, so its fixes pass for two transponders'. The rule does not weigh such a pair.
