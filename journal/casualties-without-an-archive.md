# Keeping a casualty's record with no archive

**The problem.** Distress holds 10 km around a casualty, but only in an archive, and a cluster has none by default. `history_hours` says 168, yet at full load `history_gib` is
used up in 40 minutes to 3 hours. The casualty's observations then went with all others.

| option | verdict |
| --- | --- |
| Warn, or refuse to start with no archive | The data is lost all the same, or a first trial needs a shared folder. |
| Keep each segment that touches a hold | A segment has all of its shard's water, so one call would stop the expiry of hours of it. |
| Each replica rewrites the held part of a segment as it expires | It decodes on the replica's thread, and needs a new form in checkpoints, backups and the salvage. |
| Copy the whole hold to the overflow | By estimate, 20 km of a strait at full load give 15,000 observations a second, or over 2 GB for the shortest hold. One call would push out all others. |
| **Copy the casualty's own observations to the overflow** | Chosen. Those files are already on every node and in backups, and have a budget. Reports and workers pay nothing. |

The node that speaks for the cluster reads each casualty's track and identity, at once for the hour before the call, and then whenever ten minutes or a quarter of the replicas' reach have passed.
The registry has how far it got, so the next node carries on. A read looks at the copies only for the part of its span that lies in a gap, and still names that gap, since other ships are missing there.

**Measured.** On 0.13.0, with `history_gib: 1` and about 130,000 observations a second, the first 46 s of a casualty's reports had gone after eleven minutes, with the start of its distress.
The fix was tried on three nodes that were built to keep 1 MB, of which the one that copied was killed. A neighbour kept 69 of 250 reports. The casualty kept all 500 of its own and the radar's,
and a bundle had them all. A backup and a restore kept those with its identity, which were the ones read back.

The first version copied only what was over 35 s old, since a late report may come until then, and lost 36 s of the record in that trial. It now copies up to the present, and the last 35 s once more.

**What it does not do.** All but [the ten nearest ships](bugs/casualtys-neighbours-expire.md), and the casualty's trail, expire as before, and `harbor-watch track` makes a trail again from the observations. A supervisor's hold still needs an archive.
