# What a ship's fixes say that her track does not

Four faults had one root. A rule asked a ship's *track* where she was, or whether she had been missed, when only her *fixes* or her *plots* could say.
Each had passed its first test, so each was found again by varying the scene: speeds, intervals, stated errors, hulls, radars and neighbours.

## A ferry at her new berth (`Arrivals`)

A fix that lies off its track waits for the next, since it may be wild, relayed or a second ship's. At a berth the next is three minutes away. Five rules could each turn such a fix away, and the first cure had excused only one of them, under one radar.

Now a fix that states rest, or stands where the last one did, moves the track at once if all of these hold:

- It comes in the place of the one that is due, after at least 25 s, or scans have followed her most of the way to it.
- She can have got there: at 4 m/s from rest, or half as fast again as she last went.
- Scans do not hold her elsewhere, and no other track has her identity.

| not at rest at the berth for over 10 s | before | after |
| --- | --- | --- |
| 1,000 crossings | 168, for 24,260 s | 51, for 2,779 s |
| 200 ferries that cross six times, over 20 s | 84, for 28,133 s | 10, for 3,030 s |

**The price.** With no radar, a wild fix within 720 m that takes the place of a true one now moves an anchored ship until her next fix. No report tells the two apart. A reach of 6 m/s mended four more of the shuttles, but moved a ship by a wild fix of 800 m, which `PlainTrafficTest` forbids.
The rest are mostly ships that state no velocity or a frozen one, and hops of under three stated errors.

## A stale velocity (`StationKeeping`)

The old rule compared her track with the echo, and asked that her course be suspect already, that no third track be near, and that the two lie within 200 m. But the track follows the stale velocity, so it drifts off between fixes, and a few fixes cannot yet belie a course.

The new one compares the *places* of her fixes with where the echo was at their times. If the way between them has stayed the same, and lies along the echo's course, she is in doubt, whatever else is near. If the fixes also plainly miss their stated way, she takes the echo's velocity, and the usual merge follows.

| 250 craft a scene, two fifths of them stale ships | live twice for over 10 s | stale ships live, % |
| --- | --- | --- |
| Before, 30 scenes | 140 | 97.5 |
| By places | 4 | 97.5 |
| And a doubt lasts until the next look, 90 scenes | 0 | 97.3 |
| And she takes the echo's velocity, 60 scenes | 0 | 97.8 |

The four were ships that had lost a fix. A quiet track is reviewed every 4 to 8 s, but its doubt held for 3 s. A wrong guess first blamed the echo's short trail.
Doubting a ship that states rest too mended three more of 1,500 lone ships, but demoted moored ships among rough echoes of the shore.

## A shadow (`Encounters`)

A ship remembers a boat that scans saw with her, once her own echo fades. But fading was two misses in a row, and each fix ends such a row, so a ship that reported often never faded. And the boat had to be live, while a boat in line is often unconfirmed.

| step, each added to the last | ship in doubt; boat hidden; name on the boat, in 1,000 scenes |
| --- | --- |
| Before | 146; 103; 64 |
| An unconfirmed boat counts, at up to 500 m | 107; 76; 53 |
| The memory outlasts a close pass | 80; 52; 25 |
| Fading goes by the time since her last plot | 14; 10; 9 |
| Fewer scans of company, and no merge in the first seconds | 8; 3; 4 |

In these a boat keeps 70 to 250 m off for 90 s or more, under a radar that scans in 2 to 4 s. Harsher scenes [still fail often](bugs/ship-in-shadow-stays-in-doubt.md).
The last step put more ships on the screen twice in storms, so it now holds only while both have had a plot within 12 s. That gave back about four of the 1,000.
Looking about every 4 s gained two scenes, and was not kept. Plots rougher than a third of the gap prove no company on a hull's line, or a split hull is live twice.

## A ship heard every six minutes

Under a radar that misses her, her first fix is never live, and a track that was never live ended after 210 s. One that the radar lost ended sooner. Any named ship that has been shown now waits hidden for 30 minutes, as live ones did.
Of 300 ships heard every 1 to 15 minutes, 74 had more than one id. Three still have, and all of those sail through other craft.
