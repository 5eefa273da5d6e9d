# Few of the rules on identity are idle

**The problem.** The tracker has 30,000 lines, twice its target. I guessed that the transponder's record had made a thousand lines of older rules idle.

**The method.** 44 rules each got a switch. One pass over 1,500 small worlds from seed 7740001, three fifths of them with false fixes, noted where each rule held. Up to 120 of those worlds were then played
with that rule off. Rules that seemed idle there were switched off together under the tracker's tests.

| rule | worlds where it holds | that change without it | with more breaches; fewer | tests without it |
| --- | --- | --- | --- | --- |
| `Identities.hasSailedFrom` | 0 | 0 | | pass: **deleted** |
| `Rivalry.hasReturnedByOneFix` | 44 | 0 | | pass: **deleted** |
| `Identities.awaitsSecondClaim` | 72 | 0 | | fail |
| `WildFixes.isBeliedByScans` | 1 | 0 | | fail |
| `WildFixes.mayHaveLedClutter` | 30 | 14 | 0; 0 | fail |
| `Relays.seemsOld`, which has the tests of the wake | 230 | 40 | 1; 2 | fail |
| `Identities.isOutpacedBy` | 20 | 16 | 0; 0 | a test of takeovers fails with this and the next three off, among others |
| `Identities.outrunsItsShip` | 12 | 7 | 0; 0 | |
| `Identities.isRounded` | 335 | 26 | 0; 1 | |
| `Identities.liesBeside` | 167 | 11 | 0; 1 | |
| The three of `Namesakes` | 110 | 64 | 5; 0 | not run |
| `Identities.isOffCourseOf` | 111 | 70 | 12; 4 | not run |
| `FixAssociator.contradictsLastFix` | 119 | 64 | 7; 7 | not run |

Which rule failed which test was read off the tests' names. So the guess was wrong: that is 40 lines. Most rules decide a rare case that a test holds, and the mean over random worlds cannot see it.
The record added findings, such as a jump or a rhythm, and replaced few. A smaller tracker needs one likelihood for "whose fix is this" in place of the rules, as hulls now have, and not their deletion one by one.

Of the rules at edges, only the wide search for a namesake and its answer were switched off, and tests need both. Those of corrections were not tried, since no world has an undo or an end.
