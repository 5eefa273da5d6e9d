# Does 0.14.0 keep its promises?

Someone who wrote none of this release listed what the brief, the README and [the guarantees](../docs/guarantees.md) promise, and checked each on real processes. The build was c65814ac, after the last change to the product's code, unless another is named.

**No run lost a saved report, applied one twice, took a version back or let a replaced worker publish. The fourth promise was broken in both audits and in 7 of the fault suite's 38 cases. The suite passed only 15 cases**, on less CPU than it needs.

## Each promise

| promise | evidence | result |
| --- | --- | --- |
| 1. A saved report is applied to one track, once | Audit: 665,375 saved reports, each followed on the streams and read back. Suite: 338 million | Kept |
| Resending is safe, and a feed loses nothing | Audit: repeats up to 45 s later, and 7,223 reports through two feeds | Kept |
| 2. Versions rise, and no read goes back | Audit: 5.5 million updates on 187 streams, 803 resumes and 37,597 reads. Suite: every case | Kept |
| 3. 99% are published within 3 s | Audit: p99 1.32 s, without the 31 s in which all nodes restarted. Suite: broken in seven cases, all of them void | Kept in every valid run |
| Refusals are explicit and true | Both | Kept, but many were refused |
| 4. No object is live twice for over 10 s | Audit: two ships, for 12 s. Suite: seven cases | **Broken** |
| 5. A replaced worker never publishes | Audit: 102 workers. Suite: freezes of up to two minutes | Kept |
| Distress is taken, and each call or event in a zone is one alert | Audit: 899 alerts | Kept |
| A revoked token is refused | Audit: 2,592 barred requests, also at nodes that were cut off, before and after `finalize` | Kept |
| An upgrade from 0.13.0, and the way back, keep all of this | Audit: up, back and up again | Kept |
| Playback is what was shown | Audit: 525 playbacks | One differed; see below |
| Wrong clocks cost no data | Suite: `clock-ahead` and `clock-behind` | Kept |

Nothing here cut a machine's power, so `fsync` itself was not tested. The audit has no judge for this release's radar masks, officers' own calls or feeds' alerts. The archive, a restore, 200 officers and the console were not part of these runs.

## The audit

```sh
python3 -m audit local FOLDER --seed 140002 --storm 60000 --upgrade-from OLD/harbor-watch \
    --faults half-upgrade partition upgrade go-back upgrade finalize kill pause partition empty-disk kill-all
```

The load was the brief's storm of 60,000 objects, for twelve minutes. The audit's own 1,000 craft, whose reports are the ones recorded, came on top. Three nodes, the storm's sender and the recorder shared eight cores.
That is an overload: 27% of the storm was refused, and 3% of the recorded reports were never saved. The run needs about 25 GB of disk.

A rehearsal on ba7e2351 (seed 140001) had nearly the same faults, and 776,454 saved reports with a p99 of 1.21 s. It gave the same verdicts, with ten doubles.
It ended with a backup, which had copied 157 MB in 90 s and was then stopped by hand, for lack of time and disk.

- **The doubles** all came [just after every node was killed](bugs/doubles-just-after-all-nodes-restart.md). None came with the loss of one node or with an upgrade.
- **Playback** put one aircraft in a box in each run, at a moment of that outage when the streams still had it outside. It had really flown in. Playback now counts a craft from [where its way crosses the edge](who-was-there.md), and the judge still goes by the streams. The judge was left as it is.

## The fault suite

Each default case ran once, with its default load of 60,000 objects. Three ran at a time beside the audit, on seven, seven and six cores, which the nodes shared with the checker. A run is void if the checker's own sender fell behind.

**Passed (15):** `kill`, `hand-back`, `pause-1s`, `pause-2min`, `one-way-in`, `one-way-out`, `lossy-links`, `slow-disk`, `full-disk`, `old-disk`, `empty-disk-peer-down`, `old-disk-peer-down`, `vouch-after-power-cut`, `overload` and `overload-both`. The figures of `pause-2min` and `lossy-links` are void.

**Failed in a valid run (15):**

| case | why |
| --- | --- |
| `narrow-links` | [13 objects were live twice](bugs/narrow-links-double-ships.md), for up to 16 s. |
| `kill-all`, `reboot-all` | One and three were, for up to 14 s. |
| `amid-checkpoints` | Four were, for up to 20 s, around a stall of 10 s. 20% were refused. |
| `amid-storm` | 4.9% were refused. |
| `starved` | [The starved node kept its workers for 5.5 s](bugs/starved-node-is-slow-to-give-up-workers.md), where 3 are allowed. The worst p99 was 1.0 s. |
| `pause-10s`, `partition`, `one-link`, `peer-port`, `torn-tail`, `flipped-log-byte`, `flipped-store-byte`, `clock-ahead`, `clock-behind` | 3.5 to 17% were refused. By their timelines, nearly all of that was [in the new cluster's first 20 s](bugs/new-cluster-refuses-first-seconds.md), before the fault. `clock-behind` also had one double of 11 s. |

**Failed in a void run (8):**

| case | sender late by | why |
| --- | --- | --- |
| `calm` | 1.5 s | 12% were refused, in the first seconds. |
| `empty-disk` | 5.5 s | Late, and 20% were refused. |
| `amid-moves` | 7.8 s | Late, and 40% were refused. |
| `two-of-five` | 5.4 s | Late. |
| `controller-lost` | 2.3 s | Late. A node that had just restarted answered one read with 503. It refused the revoked token. |
| `site-lost-amid-change` | 3.9 s | Late, and 5.9% were refused. Two workers were being handed over at the moment that the test looked. |
| `shard-lost-unseen` | 8.7 s | Late. Of 79 doubles, the five listed were [frozen tracks](bugs/frozen-tracks-count-as-doubles.md). 16 rows differed between streams. The five listed came from the woken node, which fits [a fault of the checker](bugs/checker-reads-a-stream-with-no-committed-epoch.md); they were not replayed. |
| `minute-without-majority` | 35 s | Late, with 47 doubles. None of 7,562 steady ships [kept her id](bugs/steady-ships-lose-ids-in-an-outage.md). |

The plan was at fault for many of these. One trial of `kill` on seven cores had passed, with 0.3% refused, and was taken to show that seven are enough. They are not, once the rest of the machine is busy.

## Runs to find the causes

These do not replace the results above.

| run | result |
| --- | --- |
| `calm` on seven cores, twice for each release, side by side | 0.13.0 refused 13 and 20% (the second run was void), and 0.14.0 refused 1.0 and 2.4%. All four failed. So the refusals at the start are not new. |
| `starved` on 0.13.0 | Passed. The node resigned after 2.3 s. |
| `starved` again, and once with `Starvation` as it was before 4bd5055d | Both passed, but in neither did the starved node log a resignation. It may have had no worker, so they show nothing. |
| `minute-without-majority` on 14 cores | Failed. The nodes were back in 3 s, and **again none of 7,626 steady ships kept her id**. The sender again ran 34 s late, so more cores do not make this run valid. |

## The bugs of earlier releases

Reproductions of 275 bugs that were fixed before this release ran on ba7e2351, from outside the product. None gave a wrong result, and 266 were right. Nine no longer reach their trigger:
six did not on 0.13.0 either, one sends a cancellation with no time, which is now refused, and two run 0.10.0 beside this release, or go back to it.

The 21 reproductions of faults that were known in 0.13.0 were all right, on both builds. So were six of the earlier ones, about tokens, on the last build.
