# A crowd while scans are missing

**The problem.** After all nodes restarted on too few cores, the audit's harbor stayed half empty long after its reports flowed again. It has 625 ships in rows 70 m apart, at 2 m/s, and every other one has a transponder.

**A wrong guess.** The ration of births was suspected. But few of the harbor's reports were refused as overload: most timed out. Replaying just the reports that two audits had applied, at their times, through
six trackers with no cluster gave the same curve. So the cause was in the tracker.

## The causes

1. A named ship with fewer plots than a dark neighbour looked like a long ship whose echo lies elsewhere. That comparison spans 16 scans, so over a third of the dark boats stayed unconfirmed for up to 40 s.
2. A named ship took a neighbour for its echo, since the tracks that would have spoken against it were starved, and so not "steadily seen". Its own plots then made a second track, for up to 48 s.
3. Dark tracks coasted as live until they lay on their neighbours. 0.9.0 doubted them sooner: on the first audit's reports it had a sixth as many live tracks off their ships.
4. After a gap, a gate reaches the next ship.

## What each change gave

`AwakeClock.areScansMissing` holds in an overload, and for 20 s after one or an outage. All the rules below apply only then, so no other picture changes.
Each row adds to the last. Figures are for three seeds of noise, on the first audit's reports, and on an outage of 45 s followed by a minute with half the bodies lost.

| change | ship-seconds not live, thousands | longest double by place, s | by the audit's rule, s |
| --- | --- | --- | --- |
| 0.10.0 | 6.8; 23.7 | 9; 17 | 16; 11 |
| No doubt of a boat that the last three scans saw together with the ship | 5.3; 19.9 | 14; 16 | 16; 11 |
| A track that has gone unseen for 10 s reaches only as far as a blind one | 4.7; 19.8 | 9; 63 | 16; 11 |
| A dark track is unconfirmed while three times its spread exceeds the gap to its neighbour | 8.5; 19.9 | 2; 21 | 9; 10 |
| A ship in a crowd takes no new echo, and no boat beside it is doubted for lack of plots | 7.4; 11.1 | 2; 3 | 9; 15 |
| For comparison, 0.9.0 | 10.2; not run | 5 | not counted |

The second row was then taken out again. It applied at all times, and cost `convoys` 0.05 points of ships on the screen. Without it, the last rule holds for 45 s, and the figures are the same.

Doubles by the audit's rule were then left for 17 ships in 18 runs with bodies dropped at random. I took them for gates that reach too far, but a narrower gate for named ships changed nothing.
They were merges: one of two neighbours fell silent, and the other seemed to have taken over. `Pasts` now knows two such tracks apart by 20 m and their errors, and not 120. That left 5, and 8 to 36% fewer ship-seconds not live.

Over both audits and five kinds of loss, 97% of the ships are live within 5 to 20 s of the reports flowing again, where that took 25 to over 50 s. A new harbor takes 10 to 15 s. No ship was drawn twice for over 9 s.
[Some ids still pass](bugs/id-passes-to-neighbour-while-scans-are-lost.md) to a neighbour.

**Not kept.** Letting starved tracks speak against an echo that a ship already has changed almost nothing. Twice the spread in place of three times left four doubles by the audit's rule, against none.
