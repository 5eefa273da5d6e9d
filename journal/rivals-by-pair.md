# Rivals are judged by pair, and a belied transponder stays in doubt

**The problem.** A spoofed ship was live twice if another shared its identity. Under faults it could lose its name to the false track, so that `spoof` was never raised. And a takeover restarted
the count that tells craft at rest apart. `TransponderTest` got a case for each, and three sets of small worlds were shrunk and read one after another.

| cause | cure |
| --- | --- |
| A shard did not answer for a track that was known to share its identity. | It answers for all. Two tracks are shown to each other's shards until that pair is known to be two. |
| Only a new track's first three fixes asked, and a fault lost those questions. | A track whose fixes have ceased asks too, every 4 to 30 s. |
| `Swaps` took the name from a ship whose plots were held up, or whose namesake was simply another ship. | Neither is a sign that plots have led it astray. |
| The places that `Stations` counts were in a map of the tracker's. | They ride on the identity's tracks, in their notes and ghosts. |
| A name that went to a new track by its claims left the old echo live beside it. | The two are tied, as they already were after a swap. |
| False fixes regained full credit once their echo's track ended, as in a shadow. | They stay in doubt for five minutes, or until scans see them. So does an aircraft that hangs in the air. |
| Wild fixes pushed the live track out of an identity's list of eight. | Hidden lone fixes go first, and then ghosts. |

In six runs of `faulty-transponders`, which were read while tuning, long doubles fell from 7 to 1. The tie of a name to its old echo removed five of them, and all changes before it one.
No small world had shown that cause, since it needs a crowd.

| worlds of 200 from seed 7720001 with a craft live twice | before | with all but the lasting doubt |
| --- | --- | --- |
| drifting; frozen; spoofed fixes | 12; 10; 13 | 7; 8; 10 |
| no false fixes | 2 | 2 |

Each set of seeds showed causes that the one before had not. [What is left](bugs/false-fixes-still-double-some-craft.md) is counted on a fourth.

With 30 spoofs in each of 15 simulated clusters under faults, all 450 raised `spoof`, and 4 raised a passing `dark` as well. `dark` now waits for the other shards' answers, and then none did.
That change also moves the runs' timing, so four against none is weak evidence. In one run a `spoof` ended early, which was not traced.

Of 630 more, with a shorter wait, one raised no `spoof` and one a `dark`. Both came from a fix that had missed its ship's ghost in a takeover, and left a hidden track. One such track took the false fixes.
The other was merged, and passed its long gap on as the transponder's interval. Such a track had also cost ships their ids. Now it is merged if it lies on its namesake's way, and else counts as a new one.
Merely ending it, and only if it had never been shown, left a second alert active where it had been live for a second.

## What failed

- **Letting a held ship claim only the likelier of two new tracks, always.** Wild fixes and a late relay then freed its false track. It now holds only if the identity was already shared.
- **Telling a turn apart by the fixes' times, or by their velocities.** The first parted one flight on its filter's overshoot. The second fell to a frozen velocity.
- **A `dark` that needs every shard.** One dead shard would have silenced it for the whole coast, so it waits 20 s at most. This was reasoned, and not built.
