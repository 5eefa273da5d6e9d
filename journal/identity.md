# A track keeps to one transponder

**The problem.** In five real minutes of Danish AIS, 7 tracks bore two MMSIs, and in New York's hour 4. Nothing had caught it, since the
scorer did not look at names. The rules were spread over five classes, and three of them could rename a track: a merge, a fix, and a review.

The swallowed moored ship had one cause. A newborn track under way was marked as "corrected", so that a neighbour's name "said nothing until its
next fix", and a ship at anchor has none for three minutes. The rule was meant for tracks that radar plots had swapped, and never asked whether there were plots.

## Options

| option | result |
| --- | --- |
| Ask whether there were plots | Mends that case, and leaves the other ways to rename a track. |
| End every track whose name is in doubt | Keeps the invariant, but a ship loses its id and trail at each close pass. Not built. |
| **An id gets its identity once, and follows its fixes** | Chosen (`5fecc58`). The filter that plots carried off goes on under a new id, so association is as it was. |

Each named track keeps its last fix. A fix that lies where the one before leads is not wild, wherever plots have put the track, so a swap is undone at the first fix, not the second.

## Numbers

The scorer counts a track as passed if it bore a name and took sound, timely fixes of two objects. It also gives the share of names that lie on another object, which ids cannot improve.
Each row is one run of `seed 1`, before and after.

| scenario, objects | passed | names on another object, % | doubles over 10 s |
| --- | --- | --- | --- |
| `delayed-relays`, 2,000 | 31, 0 | 1.78, 0.17 | 164, 0 |
| `factory-identity`, 3,000 | 98, 10 | 5.76, 0.19 | 0, 0 |
| `harbor-without-radar`, 2,000 | 64, 0 | 0.58, 0.57 | 20, 22 |
| `outage`, 3,000 | 72, 0 | 30.8, 0.83 | 3, 4 |
| `tessaly-storm`, 10,000 | 1, 0 | 0.12, 0.10 | 0, 0 |

What passes in `factory-identity` is between ships with the same MMSI. The doubles without radar are between ships at anchor, whose
tracks are minutes old and about 40 m off.

## Outages

The invariant alone left 22% of the names on the wrong ship after two minutes down. No track changed its name; each took the first plot in a gate hundreds of metres wide.

| step | names on another object, % |
| --- | --- |
| The invariant | 22.3 |
| A named track that was long unseen takes no plots, and a still one is gated as still | 19.7 |
| ... and is merged with no nameless track, and a fix that follows the last one moves it even if its sensor states no error | 0.83 |

I had guessed at ships at anchor, whose names wait three minutes for a fix. A trace showed ships under way: merged by a second rule that I had not guarded, and then
not put right for 30 s, since a fix with no stated error loosened only the velocity.

## Relays and shared identities

Geometry cannot tell a relay from a second ship with the same MMSI in line astern. The exact position can, since a relay repeats it. A table of 2^18 fingerprints
keeps them, with no state for each track. A real drift recording has a relay 17 minutes late, which this catches. The wake serves only for a sensor that has never reported that track.
A repeat counts only while the track is being heard: otherwise a recording that is fed twice would show nothing.

That first version passed the reproducer, and failed 90 of 200 random variants: lost messages, ships that stop or get under way, fixes 30 s apart. A
good fit proves nothing after 30 s, so the table is now asked unless a fix follows the last one. A track also remembers where its relay has got to, and a shadow that a relay
drew ends at the first exact repeat. Then 6 and 7 of 200 failed, on two new seeds. Requiring a fix to lie nearer the relay's course than the ship's made that 9 and 8.

## Names that boats carry off

`CensusTest` failed in 9 of 240 layouts, where the census had lost the berth. The ship that stays gets a new track within seconds, so the name now goes to
that track (`Swaps`). None of the 240 fails.

## CAT062

Using the source's track number as an identity would be exact, but would publish it as a name, and hide the `icao:` of the same aircraft. So the tracker follows jumps in place
(`Jumps`). Flights that split went from 41 of 178 to 13, and tracks that held two flights from 3 to 4. Allowing any velocity gave 12 and 6.

## What a large batch found

Four full storms had no passed track, and I took the target as met. Then 8 of 84 had one. Those traced were between objects that share an identity, which
`false-identities` makes fifty times commoner: 8 runs of 6,000 objects had 32 passes.

| cause | passes left of the 32 |
| --- | --- |
| A passer's fixes took the id of a namesake at anchor, merges ignored fixes that contradict each other, and a prompt receiver was taken for a relay | 8 |
| A second reception on a hidden track marked it as relayed, and it then swallowed its namesake's fixes | 0 |

Of the eight storms, three still had a pass. One was two aircraft with one address that met, which is mended in `IdentityTest` but was not run again at full size.
In the other two a ship vanished, and another appeared with the same MMSI. In the one that I traced, it came a minute later on the first one's course, so no tracker could tell them apart.

On a three-node cluster with 2,000 objects, two nodes were killed and started again 44 s later. Of 754 named tracks, 735 kept id and name, 11 names had a new id, and 8 were gone.
None changed or lost its name.
