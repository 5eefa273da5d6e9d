# A ship with rough fixes is merged with the nameless boat beside her when her echo fades

- State: fixed
- Kind: picture
- Found by: an independent test of the fix of [her own echo as a neighbour](own-echo-remembered-as-a-neighbour.md), before any release
- Test: `LapsingVerdictsTest.aShipWithRoughFixesIsNotMergedWithABoatWhenHerEchoFades`

**How it showed.** Twenty of twenty pairs, 90 m apart, became one track within seconds of the fade. 0.14.0 merged up to two.

**The causes.** That fix did not remember a neighbour within the reach of her fixes. But the memory is also what bars the merge, so a change that was meant only to doubt hid a craft.
The two of 0.14.0 were a race. A first look for neighbours could come too early to tell, and the next came 12 s later, just after the merge.

**The fix.** The neighbour is always remembered, and only `Headcount` sets the memory aside: she is unconfirmed while her fixes could be the boat's. A fading ship looks about every 1.5 s.
In the tester's scene, 2 of 80 pairs are now merged, where 0.14.0 merges 4.
