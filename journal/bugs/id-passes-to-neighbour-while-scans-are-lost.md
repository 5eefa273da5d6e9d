# While half or more of a moving crowd's reports are lost, a track can pass to the next ship, and count as a double for up to 16 s

- State: fixed
- Kind: picture
- Found by: replays of the audit's harbor, and the audit's slow radars on a cluster
- Test: `RefillTest.itFillsAgainAsSoonAsANewOneWouldAndShowsNoShipTwice`, `BrokenTrackTest.noIdPassesAlongAColumnWhileSlowRadarsLosePlots`

The audit gives a track to the object of most of its last nine reports. With so few reports, that takes over 10 s to change once a track has moved to another ship.

**A wrong guess** was that the tracks drifted there plot by plot. A trace of all five cases in 36 [replays](../missing-scans.md) showed a merge in each.

1. After an outage, a new track began on the plots of a named ship whose own track awaited its fix. Once that came, the new one fell silent, and a young track on the next ship seemed to carry on from it.
   Young tracks had been exempt from the rule that tells neighbours apart.
2. Two old neighbours were merged, because that rule added up their errors. After a gap, its margin was wider than the 70 m between them.
3. A ship that was found off its course after lost scans counted as lost since before them. So a newcomer 430 m astern could be taken for it, though both were being fed.

While scans are missing, two tracks in a crowd are now one only if their places agree within three times their joint error (`Pasts`). And a track that has leapt gives way only to a newcomer that is about as near to its old course (`Successions`).

| 36 replays of 625 ships, with half or more of the reports lost for a minute | before | now |
| --- | --- | --- |
| Doubles by the audit's rule of over 10 s; of over 6 s | 5; 56 | 0; 17 |
| Merges of two tracks whose last reports were of different ships; of the same ship | 1,188; 672 | 116; 650 |
| Ship-seconds not live, thousands a replay | 16.8 | 16.5 |

Those seeds were tuned on. **In 48 new replays one such double is left**, of 14 s, and no merge began it. After a gap of 21 s, a neighbour's plot lay 24 m off its ship, halfway to where a named track was expected,
and came before that track's own. A ship that had slowed by 2 m/s would have given the same plot. The two tracks changed ships, and the next fix, 15 s later, put the id right.
