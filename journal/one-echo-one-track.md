# One echo bears out one live track

## The problem

0.10.0 still showed a craft twice when its fixes crept away or froze at the berth, and when a relay's message could not be known again. In `harbor` it also had more names on the wrong ship
than 0.9.0. Each rule for these cases acted only on proof, and until it had that, both tracks were live.

## False fixes

| option | result |
| --- | --- |
| Merge the named track and its echo's on less evidence | Tried for 0.10.0. It took boats that drew away from unseen ships for those ships. |
| **Doubt at once, and merge on the same proof as before** | Chosen. A ship whose fixes leave it, and a boat with no echo that leaves a nameless ship, give the same reports. Only doubt is right in both. |

`EchoSearch` finds the nameless track that has carried on a named one's echo, and `Partings` keeps that tie in the transponder's record. The named track is contested while the other is live, until
scans have seen it again for 12 s. `Partners` does the same for a flight with two identities. Both are in the row's notes.

This removes no symbol from the screen: second tracks, unconfirmed ones counted in, were 8.2% of craft with drifting fixes before, and 8.3% after. It stops the picture from claiming two craft.

Worlds of 300 with a craft live twice for over 10 s. The effect befalls 70% of the craft, and about 4 of each count are long hulls with sound fixes.

| `worlds --seed 770001 --without wrong-merge --with` | 0.10.0 | first version | wider reach | no rest while missed, and a run's plots count |
| --- | --- | --- | --- | --- |
| `drifting-fixes` | 73 | 36 | 32 | 26 |
| `frozen-fixes` | 43 | 19 | 17 | 14 |
| `spoofed-fixes` | 48 | 31 | 29 | not run |

The first version had gone from 46 to 9 of 200 on the seeds that it was tuned on, so those said little. I guessed that its reach was too short. The traces showed a ship that rested 16 s between reviews.
The widest reach also tied a ship to a boat 370 m off, and part of it was taken back. The figures for that last version, on other seeds, are in [the bug's file](bugs/false-fixes-still-double-some-craft.md).

Older tests set three limits. Flights that turn apart at over 10 m/s are two. So are a ship that holds its course and an echo that had only kept station on it. And nothing is tied to a ship at rest
but an echo that moves or lies well clear, since those of the shore come and go.

## Relays

A relay was known one message at a time. Now its sensor has a standing too: the recent share of its messages that another sensor gave long before. While that is high, its reports move no track that
another sensor keeps up, and a nameless track that it alone feeds is unconfirmed. A share lapses by itself, where a flag would have let one chance match condemn a radar.

Of 500 worlds that all have a relay, and a fifth of whose ships have no identity, it doubled a ship in 34. With the standing, and messages at rest remembered too, 9 did. Looking a message up by its
position as sent, and not as corrected, left 1. These seeds were read while tuning.

## Wrong names

Three quarters of the seconds came from a few dozen long spells, 28 under 0.9.0 and 40 under 0.10.0 in 24 runs. I did not find the change that added the twelve. The spells were of two kinds:

- A ship under way vanished, and its track was merged with a neighbour's. A merge is now left to the next fix if the neighbour was elsewhere at the last one (`Pasts.isBystander`).
- The census moved a ship at anchor to the next berth. It knew no fix from before it began, nor one that lay a berth away from its track.

| `harbor` | wrong names, % | id switches an hour |
| --- | --- | --- |
| 24 seeds from 880001, tuned on: 0.9.0; 0.10.0; now | 0.048; 0.064; 0.032 | 0.453; 0.472; 0.460 |
| 18 new seeds from 990001: 0.9.0; now | 0.060; 0.016 | 0.518; 0.459 |

A mean of the switches is good to about 0.05, so the 0.41 and 0.46 of six seeds had shown nothing. The two cures were measured only together.

Barring such a ship from all plots until its next fix gained nothing in `harbor` (0.034). In `outage` it raised the spells with unconfirmed tracks from 5.4 to 9.0 a run, and was dropped.

At full size (`real-coast`, 60,000 objects, 6 trackers, seeds 990101 and 990102), no run had a long double:

| | wrong names, % | id switches an hour | spells with unconfirmed tracks | tracks that passed, in all |
| --- | --- | --- | --- | --- |
| 0.9.0 | 0.033 | 0.291 | 100.5 | 0 |
| 0.10.0 | 0.030 | 0.294 | 101.0 | 1 |
| now, with the tracker's other changes | 0.030 | 0.285 | **104.5** | 1 |
